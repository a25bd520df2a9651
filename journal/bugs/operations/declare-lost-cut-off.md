# Servers that were declared lost kept acknowledging writes

**Found by** a model-run test of the known issues, which partitioned a log's three holders together with one client.

**Symptom.** After `declare-lost` and `accept-loss`, 50 writes succeeded outside the reported window, and all were lost.

**Cause.** Only a fence stopped a log, and no holder was reachable.

**Fix.** `LogLease`: a log completes nothing later than 10 s after the last confirmation that it is open. Heartbeat responses confirm it. Without them, witnesses on half of [all other machines](../failover/minority-keeps-lease.md) do, which [with the owner's machine](../failover/lease-stops-majority.md) is a majority, so servers still outlive a coordinator outage. [A machine that is down counts too](../failover/stale-witnesses-renew-lease.md). If a declaration leaves a segment without a holder to fence, the coordinator waits until the owner has been silent or evicted for 15 s, and only then builds the report.

One case remains: a partition that contains enough witnesses, which means most machines, while an operator declares it lost and continues on the rest or on new servers. From inside, that is indistinguishable from a coordinator outage, so closing it would stop every server 10 s into each such outage. Requiring all witnesses but two narrowed the case, but stopped two racks that had lost the third and the coordinators, which `RackLossScenarioTest` forbids.

No rule on the coordinator's side closes it either. Destroyed machines are as silent as partitioned ones, so a coordinator that refused the declaration could never recover from their destruction.
The owner must continue in an outage, the coordinator must continue after a destruction, and a partition looks to each like its own case. Only the operator can tell, and [must now say so](../../design/operations/operator-overrides.md).

Servers that are added after the partition do not change this, because the owner never learns of them. Three of five machines stay a majority of their map when the cluster has eight.
Making the new servers wait until that majority knows them would forbid the replacement of three destroyed machines.

**Cost.** Without an active coordinator, a server stops replying after 10 s if more than half of its witnesses are unreachable too. A new peer call, `ConfirmMembership`. `declare-lost` can wait 15 s, and again if an eviction intervenes.

**Test.** `LogLeaseScenarioTest`.
