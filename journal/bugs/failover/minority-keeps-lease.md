# Servers that were declared lost kept their leases, although they were no majority

**Found by** model-run readings of [the lease](../operations/declare-lost-cut-off.md), and reproduced in the simulator.

**How it showed.** Ten of 20 machines were cut off, and went on acknowledging writes. So did four of six, while `declare-lost` of three of them succeeded.

**Cause.** An owner needed 8 of 16 sampled machines, which can all lie in a minority. The coordinator assumed that a silent owner's lease ends, although other silent servers could renew it.

**Fix.** An owner asks all machines. A declaration that leaves a segment without a holder to fence waits while most machines are silent, unless most are declared lost.
The 15 s start again when that majority ends. [A later fix](../operations/earlier-declarations-bypass-lease-wait.md) replaced this count.

**Cost.** Without a coordinator, each server calls every other about once in 5 s. With most machines down, the operator must declare more of them than one segment's holders.

**Test.** `LogLeaseScenarioTest.minorityOfManyMachinesLosesItsLease`, `LogLeaseScenarioTest.declarationOfTheHoldersWaitsWhileTheirWitnessesAreSilent`.
