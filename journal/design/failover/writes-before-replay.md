# Writes before replay

**Problem.** A range took no write until its log was read, replayed and flushed, by machines that were already busy. On 30 separate
machines, commit 0793b80 stalled puts for 3.8 s after one power loss, and 4.2 million writes failed after a restart of the cluster.
Tuning the replay had not closed the gap ([failover-latency.md](failover-latency.md)).

**Decision.** A new owner logs and acknowledges puts and deletes once the earlier logs are fenced, and applies them after the open.
[Architecture](../../../docs/internals/architecture.md#range-lifecycle) has the steps. A pending record is an ordinary log record, so the owner and any
successor apply it with the same code. Failovers, restarts, moves and splits share the path.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What ends a recovery? | The flush, as before | Committing the log's end: the closed log then has only two replicas. |
| A mutation that needs the replay | Refused | Parked: a request has one reply, so it would delay other ranges. |
| Memory | 1/5 of `memory`, counted with the memtables; 307 MiB by default | A pool of 1/32: a restarted server takes a backlog of 15 s and 20 s of replay at 7 MB/s, which is 245 MB. The replay pool: pending records could block the replay that frees them. |
| The log that pending records pin | Outside the server's log limit until the range opens; an overdue range gets priority | Inside it, at first: on 30 machines some replays took 60 s, and the limit would stop all ranges of a server after 35 to 50 s. |
| Writes while the records are applied | Accepted, and appended to the same queue | Refused: every open would cause a round of retries. The range's bound makes the queue end. |
| A replay that fails with pending records | The owner closes its log | A spill file: a second format, for a rare case. Reading a log fences it, so the records cannot leave an open one. |
| An operator's `declare-lost` or `accept-loss` | The changed log record reaches the running recovery | A new epoch, as before: it drops pending records. A move to the same owner: it closes up to 32 logs, and is lost with the coordinator's term. |
| A fence that fails | Retried, and writes start once it succeeds | Treated as a failed replay: after a restart the first fence often precedes the holders' start. |

**Testing.** The earlier faults seldom kept a range unopened: 400 seeds logged 6 pending records each, and with a prototype the simulation
missed four of five injected bugs in 80 seeds each. Two things hid them. A follower fences its own replica without a frame, so delaying
frames is not enough, and `DELAYED_FENCE` also delays the followers' assignments. And a client's puts mostly wait behind its increments, so
seeds with these faults add clients without increments. Of 25 such seeds, 19 find a lost pending log, but only 0 to 3 find
a missing fence or mark check. The floor and the timestamps also need a step back of all clocks. So `InjectedBugTest` runs a scripted scenario
with nine of the twelve bugs.

**Found by reading.** An assignment list above 16 MiB omitted its last ranges, and a new coordinator orders them differently. An owner drops
an unlisted range, which had been harmless before the open, and now discarded acknowledged puts. Such a list now omits only their records.

**The resulting rules.**

| Concern | Rule for pending records |
|---|---|
| Duplicates | Every replay skips a record at or below its session's mark. The manifest has the sessions' expiry floor, which is checked before logging. |
| Timestamps | A replay raises them to the range's newest, so that expiry never reveals an overwritten cell. |
| Order | A mutation that needs the replay is refused with the rest of its batch, and raises the replay's priority. |
| Bounds | A range takes 16 MiB, within the [pending pool](../../../docs/internals/admission.md#memory). A chain has two pending logs, so a third owner in a row takes none. |
| A replay that fails | If the range must move, the owner closes its log, which becomes an earlier log of the chain. If the log must shrink, it now [copies the records](../../bugs/open/one-replay-fails-over-all-ranges.md). |

**Found by seed 4008156 at `b72c24d4`,** one of about 20,000. Each recovery decided the uncommitted tail by itself, which had been safe while an
owner acknowledged nothing before its flush. But an evicted owner can still append to its own replica after the fence. After a restart of all
holders the longest replica counts, so a put that began after a pending put was acknowledged took effect before it. A fence now commits the end
that it found as the log's `fenced_lsn`, and no recovery goes beyond it. The first one suffices, because it precedes every acknowledgement. This costs
puts one metadata commit. A record in the pending log would cost no time, but needs a new log format and a replay that reads the chain backwards.
