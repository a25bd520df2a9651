# One unreachable range fails all gets of an HBase `batch` with the same selection

- **Found by** a model-run test of the clients and connectors, from reading the code.
- **Symptom:** with the owner of one range dead and no failover, `batch` gives an exception for the get of a healthy range too. That get succeeds alone.
- **Cause:** `ActionBatch.GetGroup` reads all rows of one selection with one `getAllAsync`, which fails whole.
- **Open:** no fix was tried. The group needs an outcome for each row or range.
- **Test:** `UnreachableRangeTest.batchReturnsTheRowOfAHealthyRange`, marked `@ExpectedToFail`.
