# `resolve` returns UNKNOWN while the cluster is full

**Found by** a model-run test of the core area, whose history checker compared resolves with reads while disks were full.

**Symptom.** An increment was applied and its replies were lost. A get showed it, but `resolve` returned UNKNOWN at once until space was freed.

**Cause.** `WriteAdmission.findRefusal` failed every batch in a full cluster, before duplicate detection, and a resolve too.

**Fix.** An open range answers duplicates and resolves also while the disks or the metadata are full. A resolve behind a write that fails for full disks is retried.

**Limit.** While the disks are full, a write without a retained outcome [stays UNKNOWN](resolve-blocks-reads-on-full-disk.md).

**Tests:** `FullDiskScenarioTest.resolveDecidesAWriteInAFullCluster` and `retryOfAnAppliedWriteSucceedsInAFullCluster`.
