# A coordinator exits when its disk fills

- **Found by** a model-run test of the documented faults.
- **Symptom:** two coordinators exited with status 70 at their next transaction. Without a supervisor, the cluster had no quorum after the space was freed.
- **Cause:** the first failure of the log ends the process, and a coordinator reserves no space.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: leave the quorum after a failed write, and reload the directory once a test write succeeds. Snapshots need the same handling.
- **Test:** `DurableSnapLogTest.memberContinuesAfterItsDiskWasFull`, an expected failure.
