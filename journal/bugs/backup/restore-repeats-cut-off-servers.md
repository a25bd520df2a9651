# Every restore of a small table tried the same servers

**Found by:** A model-run test of the operator's tools.

**Symptom:** With three of six servers cut off from the bucket, three restores failed without trying the others.

**Cause:** Groups of ranges went to the servers in the order of their IDs.

**Fix:** Each pass shuffles the servers. One command can still spend its timeout on servers that hang, but a repetition tries others.

**Cost:** None.

**Tests:** `BackupScenarioTest.repeatedRestoresOfOneRangeUseDifferentServers`.
