# A leader that reached no server kept its term

**Found by:** a model-run test of the known issues, which cut the active coordinator off from all servers.

**Symptom:** A dead server's ranges never failed over.

**Cause:** Only the quorum of coordinators decided who leads.

**Fix:** Each coordinator counts the servers that called it in the last 5 s. The active one polls the standbys, and resigns if one has a higher count in five
consecutive polls. Servers that are down call nobody. The resigned member then
loses ties between equal zxids, so the change also works with two coordinators. A higher zxid still wins, as safety requires.

**Cost:** One call a second to each standby, and new fields in `ElectionStatus` and `MemberSummary`. The change takes about 10 s.

**Test:** `IsolatedLeaderTest`, `IsolationMonitorTest`.

[A later fix](leader-without-some-servers.md) covers a leader that only some servers miss.
