# A delayed or retried command undid a later one

**Found by** a model-run test of the coordinator area, which paused the server that forwarded an `undrain`. By reading, it found the same for `grant`, `alterTable` and `declare-lost`.

**Symptom.** A decommissioned server became active again 10 s later. In the simulator, a retried `grant` undid a `revoke`, a retried `alterTable` a later one, and a delayed `declare-lost` ran again in the next term.

**Cause.** Commands about servers had no base version. Table commands took a new one for each attempt, so a retry after a lost reply looked like a new command.

**Fix.** Each of these commands has a `CommandId`, which `Metadata.applyOnce` stores with its change, so at most one attempt applies. Each attempt also has a base version, which bars a delayed copy of a command that never applied. A command that changes nothing still takes a map version for that purpose. A `drain` or `decommission` that a later command reverts fails. A command older than the history of 1,000 is refused until its timeout. `MoveRange` is unchanged: it cannot target a drained server, and placement is not promised.

**Cost.** One more round trip for commands about servers, and a stored record of up to 20 KB. A grant without effect now waits for all servers, like any other.

**Test.** `DelayedCommandScenarioTest` and `CommandHistoryTest`.
