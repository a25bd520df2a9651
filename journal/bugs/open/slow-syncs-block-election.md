# With syncs of 1.5 s, no coordinator becomes active

- **Found by** a model-run test of the documented faults.
- **Symptom:** after the leader's kill, an election starts every 15 s, and no range fails over. With syncs of 1 s, one succeeds. The same follows if a leader with syncs of 4 s resigns, and its standbys need 1.5 s.
- **Cause:** each commit syncs the directory after the log, and a leader drops a follower that has not acknowledged within 2.5 s. By the code, a winner with syncs of 4 s also exceeds the 5 s that its followers wait.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: sync the directory only for a new log file, and do that before the quorum's first proposal.
- **Test:** `DurableSnapLogTest.commitToAnExistingLogSyncsNoDirectory`, an expected failure. It counts syncs, because a test of the timeout would depend on the machine's load. It covers neither the first commit of a log file nor the slow winner. `SlowSyncTest` ends before any commit.
