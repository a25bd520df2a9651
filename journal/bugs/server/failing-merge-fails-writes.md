# A purge that did not fit on the disks kept failing writes

**Found by** a model-run test of the operator's tools, which purged a range of 150 MB on three disks with 150 MiB free, while another table took writes.

**How it showed.** Long after the command had timed out, about a hundred writes at a time failed with "the cluster is full". Some runs showed no failure.

**Cause.** Each attempt of a merge used all space above the reserve. A concurrent flush or log segment then made the disk full until the output was deleted.

**Fix.** A merge leaves a margin above the reserve: what it has written to that replica, and at most a quarter of the reserve. A fixed margin would refuse even
the smallest merge or purge on a disk that is not full, where no reclamation runs either.

**Cost.** A merge needs up to 512 MiB more free space. Writes that use up the margin before the output is deleted can still make the disk full, so it helps little just above the reserve.

**Test.** `FullDiskScenarioTest.purgeThatDoesNotFitFailsNoWriteOfAnotherTable`.
