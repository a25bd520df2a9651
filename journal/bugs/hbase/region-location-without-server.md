# The location of a row could have no server

**Found by:** A model-run test of the clients and connectors, from reading the code. It did not show on real processes.

**Symptom:** With a scripted `Admin`, `getRegionLocation(row).getHostname()` threw `NullPointerException`. MapReduce calls that for each split.

**Cause:** `listRanges` may return a range without an address, such as after a redirect to a server that the client's map lacks. HBase's locator waits in that case.

**Fix:** `getRegionLocation` reloads until the range has a server, and throws `NoServerForRegionException` after the operation timeout. As in HBase, the list of all
locations does not wait.

**Test:** `RowshardRegionLocatorTest`.
