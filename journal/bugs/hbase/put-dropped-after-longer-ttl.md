# HBase puts with old timestamps succeeded without effect

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** after a time to live was raised or removed, a put with a timestamp inside the new one succeeded and stored nothing, also in `CopyTable`. In a restored table, a put older than the time to live succeeded, and reads kept returning a still older cell.
- **Cause:** servers refuse timestamps below a minimum that never decreases. It includes the cutoffs of earlier options, and lies above the cells that a restore keeps live. `ExpiringWrite` took every such refusal for a cell that HBase would accept and never return.
- **Fix:** `ExpiredTimestamps` words the refusal. Only one by the current time to live names a cutoff for the adapter, which lies below every live cell. Any other fails the put, and names the remedy. The server decides, so adapters of 0.3.0 are fixed too, and no client's clock discards a cell.
- **Rejected:** storing the cell would lower the minimum, so that the retry of a refused put could count as a duplicate. Replacing it by a delete up to its timestamp would let a repeated copy erase the restored cells.
- **Found in the fix:** its first form had the adapter call that class, which the minimized client jar lacks. The tests passed, because they see all classes. `ClientJarTest` now checks the imports.
- **Cost:** these puts fail, although HBase accepts them. A `CopyTable` of cells that are just expiring can fail in a restored table, until its restored cells have expired.
- **Test:** `PutVisibilityTest`, whose seeded check mixes four kinds of put with changes of the time to live and restores.
