# A leader that could open no connection kept its term

- **Found by** a model-run attempt to break the fixes of the coordinator.
- **Symptom:** with all its outgoing connections dropped, the leader had no clock vote, and a restarted server's ranges stayed unavailable.
- **Cause:** it resigned only after asking a standby, which it could not call either. Its quorum lasted, because followers connect to it.
- **Fix:** it also resigns if no standby and under half of the servers answer it. With an expired certificate it stays, since the next quorum may need it.
- **Test:** `IsolationMonitorTest.resignsIfNoStandbyAndFewServersAnswer`. `IsolatedLeaderTest` failed intermittently, because its model server called the standbys only while it registered; it now calls them as a real one does.
