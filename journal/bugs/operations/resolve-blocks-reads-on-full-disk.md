# A `resolve` or `close` stopped all reads of a server in a full cluster

**Found by** a model-run test of the fixes for full disks, which restarted three servers while another program kept one disk at 0 free bytes.

**Symptom.** Reads worked until a client called `resolve` or `close`. Then all reads timed out until space was freed.

**Cause.** Both logged a record although the cluster was full. Its group could not commit, and a read waits for all appended groups. The trigger `resolve` came with
[an earlier fix](resolve-in-full-cluster.md).

**Fix.** An owner cannot know whether an append will find space, so it logs no resolve, acknowledgement or release in a full cluster. A retained outcome answers a resolve without a record.
Acknowledged outcomes are dropped only from the heap, and the mark of a released session stays until it expires.

**Cost.** `NOT_APPLIED` needs a durable mark that stops a delayed attempt. Until space is freed, the resolve of such a write returns UNKNOWN at once, as in the last release, and can be repeated.

**Tests:** `FullDiskScenarioTest.readsContinueAfterAResolveWithoutSpaceForTheLog`, `readsContinueAfterAClientClosesWithoutSpaceForTheLog` and `unappliedWriteIsResolvedOnceTheLogHasSpace`.
`unappliedWriteIsResolvedInAFullCluster` shows the cost, and is expected to fail.
