# Commands timed out in a full cluster without naming the cause

**Found by** a model-run test of the operator area, in which `snapshot create` and `drain` timed out.

**Cause.** Both wait for flushes, which wait for disk space. Their errors named only the ranges.

**Fix.** The reason of every waiting command says that the cluster is full. The commands still wait, since space may be freed.

**Test.** `FullDiskScenarioTest.commandThatAwaitsAFlushNamesTheFullCluster`.
