# Two processes with one server address replace each other endlessly

- **Found by** a model-run test of the operator's runbooks.
- **Symptom:** about 25 registrations a second each created a log, and the other servers' disks grew by 2 GiB in 12 s. The active coordinator resigned repeatedly. No write was lost.
- **Cause:** any new token replaces a live server's log, and the replaced process registers again without a delay.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: refuse a replaced incarnation while its successor sends heartbeats, and name both IP addresses in `status`.
- **Test:** `UnnoticedServerFaultScenarioTest.processesWithOneAddressStopReplacingEachOther`, an expected failure.
