# Without heartbeats, a server treats expired cells as live

**Found by** a model-run test of the core, which cut a server off from the coordinators, or killed two of them.

**Symptom.** Up to 40 s after a cell's expiry, gets and conditions saw it, an increment continued from it, and a put with an expired timestamp was saved.

**Cause.** The expiry time advances only by the coordinator's commits. It also lags after a long outage of all nodes (`bug-clock-jump-failover.md`).

**Open.** No fix was built. A server that extrapolates could hide a cell that the next owner returns, or delete one whose time to live was raised meanwhile.
Refusing only the requests that meet such a cell is safe, but needs a second cutoff in every read and evaluation path, and makes scans of expiring tables fail while expiry lags.

**Tests.** Both tests of `LateExpiryScenarioTest` are expected to fail.
