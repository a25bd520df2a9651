# A promotion aged cells and keys by the difference between the clusters' expiry times

**Found by** a model-run test of features in combination, on real processes.

**How it showed.** There were three variants.

- Only the standby had confirmed an outage of both clusters. After its promotion, a replay counted twice.
- The primary had rejected a correction of its clocks. A switchover expired rows that were seconds old.
- The standby was copied during its own unconfirmed gap. It then accepted events whose expired keys the copy had omitted.

**Cause.** Entries and pauses came from the primary's expiry time, and the promoted table compared them with its own.

**Fix.** At each report, the standby stores how far the primary's expiry time, timestamps and key cutoff differ from its own. When it starts to take writes, `SourceLag` adds the pauses that the primary's `confirm-time` would have added, and raises the key cutoff to the primary's.
Refusing a switchover would not have covered a forced promotion. Mirroring the key cutoff at each report would have changed the table twice a second.

**Cost.** Three fields of `StandbyRecord`, from cluster version 3 on.

**Tests.** `StandbyClockScenarioTest`.
