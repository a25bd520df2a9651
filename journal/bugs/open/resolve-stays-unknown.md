# Other clients' crashes make `resolve` return `UNKNOWN`

**Found by** a model-run test of the stress area, which ended incrementing clients without `close` while another had 1,000 unknown increments.

**Symptom.** With `memory=256MiB`, all 1,000 resolved as `UNKNOWN` after 15 s, although outcomes should stay for 10 minutes.

**Cause.** `EvictionQueue` evicts any outcomes older than 5 s, by size and age. It does not prefer those of disconnected clients.

**Fix.** A client with unresolved writes renews a claim at their servers (`ClaimSender`), and `EvictionPolicy` takes unclaimed outcomes first. The state of the connection
would not do: the fault that made the writes unknown also closed it. Evicting a crashed client's single small outcome also raised the whole range's floor, which turned others'
`NOT_APPLIED` into `UNKNOWN`. The server now remembers whose outcomes those were.

**Cost.** The method `ClaimOutcomes`, sent every 2 s to each server with an unresolved write, and map requests while it fails.

**Open.** A client that is still cut off while others crash cannot claim, and the floor applies to all sessions once the range reopens. Both need evicted outcomes to be stored
by session in the runs, which was not built.

**Tests:** in `SessionMemoryScenarioTest`, `unknownWritesAreResolvedAfterOtherClientsHaveCrashed`, `idleClientClaimsItsOutcomesAtTheNextOwner` and
`lostWriteIsResolvedAfterSmallOutcomesOfCrashedClientsAreEvicted`. Expected to fail: `unknownWritesAreResolvedAfterOtherClientsHaveCrashedDuringAPartition`.
