# A server that misses its assignments keeps ranges closed

- **Found by** a model-run test of recoveries under partial partitions.
- **Symptom:** packets above 1,400 bytes from the coordinators to one server were dropped, and another server was killed. After 62 s, 30 of 600 ranges were still closed, and their owner was `active`.
- **Cause:** an assignment has no deadline. The coordinator moves only ranges whose owner reports a failure, and heartbeats are small enough to arrive.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: evict a server that makes no progress in acknowledging its assignments. A move cannot help, because it needs the owner's release.
- **Test:** `UnnoticedServerFaultScenarioTest.rangesOpenAlthoughAServerMissesItsAssignments`, an expected failure.
