# CopyTable and Import restored deleted rows

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** After `CopyTable --all.cells`, or an `Import` of an export with delete markers, the copy had all 100 rows. On HBase it had the 50 undeleted ones.

**Cause:** The jobs' mapper writes a family's marker before the put of the cells that it hides, and a delete hides no later put. Likewise, a marker of one
version deleted its column, although the same put had an older, live version.

**Fix:** In these jobs, `ImportWrites` omits the cells that the current row's markers hide, and repeats the versions that they reveal.

**Cost:** The mutator keeps one row's markers and last put. A later job can [still write](../open/copy-restores-deleted-row.md) an older cell of a deleted row.

**Test:** `ImportWritesTest`.
