# A server with a blocked client port receives ranges, and `status` is healthy

- **Found by** a model-run test of the operator's runbooks.
- **Symptom:** after 75 s, writes to 2 of 8 ranges timed out, while `status` exited with 0 and no alert was pending.
- **Cause:** heartbeats, pings and replication use other ports, and no node connects to the client address.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: let clients report unreachable owners in their map requests, or probe the client address.
- **Test:** `UnnoticedServerFaultScenarioTest.statusReportsAServerThatNoClientReaches`, an expected failure. It blocks the clients' machines, so the test of a probe needs a simulated fault of one port.
