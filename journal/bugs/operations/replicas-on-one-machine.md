# Replicas that shared a machine counted as healthy

**Found by** a model-run test of the operator area, which gave the three holders of a run the same `machine`.

**Symptom.** `wait-replicated` returned, and the loss of that machine lost the run.

**Cause.** Replicated files were checked only by their number of racks. With one or two rack labels, that does not imply distinct machines.

**Fix.** `Topology.hasSharedMachine` also makes a file misplaced, for the status and for repair.

**Test.** `MisplacedFilesTest` and `DamagedReplicaTest.runWithTwoReplicasOnOneMachineNeedsRepair`.
