# What follows an operator's override

`declare-lost` and `accept-loss` let an operator assert what no node can know. Three wrong results followed such an assertion in silence.

## A majority that was only cut off

A cut-off majority sees a coordinator outage and must continue. The coordinator sees destroyed machines and must recover. [No rule separates the two](../../bugs/operations/declare-lost-cut-off.md),
and a cap on the witnesses' renewals would stop healthy clusters in long outages of the coordinators. So the assertion is now explicit (`--machines-are-stopped`), and is checked afterwards:
a call from the declared incarnation disproves it.

- **The trigger is the return, not an earlier `accept-loss`.** A log whose recorded groups are all flushed recovers without that command, and loses its tail just the same. A return before any recovery is a false alarm, which `finish-repair` clears.
- **`FindGarbage` names the caller's log.** Otherwise a returning process could delete the files before it registers. A closed log gets no answer but an empty list.
- **Only the files of closed logs are retained.** Retaining all garbage would fill a majority's disks with new log segments.
- **Purges wait,** because they would report success while the retained files hold the data.
- **The extended window ends at the first known cluster time after the return.** A first version read the time at the return, and got none: the vote needs the majority that is just returning.
- A machine that acknowledges writes and then restarts looks like one that was stopped. That was a limit at first. Now [each return with the data directory counts](../../bugs/operations/restarted-majority-loses-writes-silently.md).

## A replay without an event time

A lost key looks unused, while a later value of its counter can survive. Such keys now fail with `REPAIR_PENDING`. Workers are told to ignore `KEY_EXPIRED`, so that code would lose new events.

| Where the state lives | Verdict |
|---|---|
| A flag in each range's record | An open range receives no new record, so `finish-repair` would have to reopen every range. |
| A repaired event time in the table | A later loss of an older run does not raise the range's bound, and would count as repaired. |
| A loss number in the range, and the repaired number in the table | Chosen. Splits, merges, snapshots and backups already copy both, and a delayed command covers no later loss. |

The outcome is logged like `KEY_EXPIRED`. As a refusal it would end its batch, so the manual's replay would need one attempt for each event, and [other writes would time out](../../bugs/security/denied-mutations-time-out-valid-puts.md).
Clients of 0.2 cannot read the outcome, and get that refusal.

## The tail of a declared log

Whether a declaration loses the writes after the recorded length [is undecidable](../log/limit-undetected-rollback.md). Its window was only printed, and is now stored with the accepted losses. A repeated declaration stores none.

**Tests:** `LogLeaseScenarioTest`, `AcceptedLossScenarioTest`, and the fault scenarios `LOST_LOG_SEGMENT` and `OLD_DISKS_WITHOUT_COORDINATORS`.
