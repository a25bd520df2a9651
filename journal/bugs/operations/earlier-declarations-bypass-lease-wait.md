# The coordinator counted a lease's witnesses in the wrong map

**Found by** a model-run attempt to break the fixes of the operator's commands, on real processes.

**How it showed.** Two of nine servers were declared lost. Later four were cut off, and `declare-lost` of three succeeded. Their owner then saved a put, which was lost.

**Cause.** The owner counts machines in its last map, but the coordinator counted them in the current one, where five of nine declarations were "most machines".
A check against the invariant, which `LogLeases` now states, found four more violations, each reproduced in the simulator:

- Servers that were added after the partition turned the silent majority into a minority.
- So did the decommission of a silent witness.
- A witness that sent heartbeats, but received no map, was assumed to refuse.
- An owner that was not evicted had its lease renewed throughout the wait.

**Fix.** A server may confirm until its watch reports the map version that revokes the lease. An entry above the owner's last reported version counts towards a majority of such servers, never against it.
If they may be a majority, all must be declared lost. A confirmed command revokes the lease of an owner that is not evicted, and then waits.

**Cost.** A coordinator that became active after the owner fell silent knows nothing of its map, so every silent server must return or be declared lost, even a decommissioned one.
If the owner is not evicted, the preview and the confirmed command each wait 15 s.

**Not covered.** The count assumes that a server keeps its `machine` during the partition, and that no two processes share an address.

**Test.** In `LogLeaseScenarioTest`: `earlierDeclarationsDoNotEndTheWaitForAWitness`, `addedServersDoNotEndTheWaitForAWitness`, `decommissionDoesNotEndTheWaitForAWitness`,
`declarationWaitsForAResponsiveWitnessWithAnOldMap` and `ownerThatIsNotEvictedAcknowledgesNothingAfterTheDeclaration`.
