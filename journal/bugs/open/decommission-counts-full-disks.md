# `decommission` counts a server with a full disk among the three that must remain

- **Found by** a model-run test of the operator's tools.
- **Symptom:** with one of four disks full, the `decommission` of another server succeeded. Writes then failed with "the cluster is full" until `undrain`. No saved write was lost.
- **Cause:** `AdminService.verifyRemainingMachines` counts every server that has a log and is not leaving, although one with a full disk receives no new file. `drain` uses the same check.
- **Open:** no fix was tried. The check could omit full disks, but should still let a server leave whose own disk is full.
- **Test:** `FullDiskScenarioTest.decommissionLeavesThreeMachinesWithDiskSpace`, marked `@ExpectedToFail`.
