# A backlog of reads of large rows outlasts the faults (open)

- **Found by** a model-run pass of 10,000 new simulation seeds, of which 9819747 failed.
- **Symptom:** `NO_RECOVERY`, because a reader's calls had no outcome 30 s after the faults had ended. In a scratch copy that waited longer, they ended after 75 s, some with timeouts, and every other check passed.
- **Cause:** not established. The slow requests were scans of one range, whose server answered "reads are behind" and "reads of large rows hold ... bytes".
- **State:** no fix was attempted.
- **Test:** `ClusterSimulationTest.backlogOfLargeReadsEndsWithinTheRecoveryTimeout`, which is expected to fail.
