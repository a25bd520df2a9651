# Servers that were declared lost kept acknowledging writes

**Found by** a model-run test of the known issues, which partitioned a log's three holders together with one client.

**Symptom.** After `declare-lost` and `accept-loss`, 50 writes succeeded outside the reported window, and all were lost.

**Cause.** Only a fence stopped a log, and no holder was reachable.

**Fix.** `LogLease`: a log completes nothing later than 10 s after the last confirmation that it is open. Heartbeat responses confirm it. Without them, witnesses on up to 16 other machines do, so servers still outlive a coordinator outage. A majority alone would not suffice, because any three machines beside a coordinator can take the ranges over; so at most two witnesses may be silent. If a declaration leaves a segment without a holder to fence, the coordinator waits until the owner has been silent or evicted for 15 s, and only then builds the report.

One case remains: a partition that contains enough witnesses, which means nearly all machines, while an operator declares it lost and continues on the rest or on new servers. From inside, that is indistinguishable from a coordinator outage, so closing it would stop every server 10 s into each such outage.

**Cost.** Without an active coordinator, a server stops replying after 10 s if three of its witnesses, or half of them, are unreachable too. A new peer call, `ConfirmMembership`. `declare-lost` can wait 15 s, and again if an eviction intervenes.

**Test.** `LogLeaseScenarioTest`.
