# Without heartbeats, a server treated expired cells as live

**Found by** a model-run test of the core, which cut a server off from the coordinators, or killed two of them.

**Symptom.** Up to 40 s after a cell's expiry, gets and conditions saw it, an increment continued from it, and a put with an expired timestamp was saved.

**Cause.** The expiry time advances only by the coordinator's commits, and those also stopped without a quorum of clocks.

**Fix.** While the expiry time stalls, a server refuses each read or mutation that depends on a cell over 1 s past its time to live, and the client retries.
Without a precise vote, the coordinator advances the expiry time by its own and the running servers' monotonic clocks.

Hiding such cells was rejected: the next owner, or a time to live that was raised meanwhile, could return them.

**Cost.** Without a coordinator, those requests time out, as does a scan that reaches such a cell. A waiting mutation delays its client's later writes to that range.

**Tests.** `LateExpiryScenarioTest`. What remains is in [late expiry after an outage](outage-returns-expired-cells.md).
