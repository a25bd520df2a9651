# Confirming a gap in the cluster time

## Problem

After all nodes have stopped, a long outage and fast clocks look identical. The coordinator guessed, and answered from its guess.

- It closed the gap at twice real time. With fast clocks, cells expired early. With correct clocks, reads, conditions and increments treated expired cells as live for as long as the outage had lasted.
  Two tests had their outage shortened from eight days to eight minutes because of that.
- It took the next gap after a rejected step for that step. If the step had been reverted without a coordinator, expiry was [late by the outage](../../bugs/time/reverted-step-pauses-expiry.md).

## Options

| Question | Option | Outcome |
|---|---|---|
| Who decides | A rate limit, or trusting the clocks | Each gives a wrong answer in one of the two histories. |
| | An operator, with `confirm-time` | Chosen. A short gap still needs none, unless a rejected step is stored. A fixed 15 minutes [exceeded whole lifetimes](../../bugs/time/fast-clocks-at-restart-expire-rows.md), so it is now at most a sixteenth of any time to live. |
| Requests until then | Keep all ranges closed | Stops ingest after every long outage. |
| | Hide the disputed cells | An increment would overwrite a counter that may be live. |
| | Fail only requests that touch such a cell | Chosen. The check for overdue cells already found them. |
| Idempotency keys | Let them age by the gap | All keys would expire just before workers replay their events. |
| | A pause for keys only | Chosen. A key's answer is then the same in both histories, so keys are never disputed. |
| Failing an increment | A refusal, which ends its batch | Each disputed increment costs a round trip, and the puts behind it wait. It remains for clients before 0.3.0, whose only rejection, `INVALID_ARGUMENT`, would make a worker drop the event. |
| | A logged rejection | Chosen. `failingIncrementsDelayNoPut` interleaves 2,000 of each. |
| Failing a put with a timestamp, which keeps no outcome | A refusal of that put | Of 5,000 plain puts between 5,000 such puts, 405 timed out after 30 s on real processes. |
| | A refusal of all disputed puts of the batch | Chosen. The other writes need one more attempt. |
| Cells written between a restart during a rejected step and the confirmation | Apply the step's pause to them too | They expired late by up to that interval. |
| | Move the pause to the restart | It would start below the expiry time, so a server with the new map and the old expiry time would lower its cutoffs, and accept the replay of a removed key. |
| | Store when timestamps crossed the step, and exempt later cells | Chosen, as `step_end_millis`. Keys keep the whole pause. |
| The time to confirm | The last vote | Its samples are up to 5 s old. A command just after a correction would confirm the wrong time, and delete the data. |
| | A vote of samples taken after the command arrived | Chosen. |

Servers learn the new limit only after the pauses have committed. Otherwise the next term could take the limit from a server, and cross the gap without them.
The command returns once the responsive servers report that limit, so that the operator's next request does not fail.

A restore is refused during a gap too. Its table's expiry resumes at the cluster time, and would stand still for the length of a wrong gap.

## Fewer times

Heartbeats carried seven times. Without the catch-up, the limit of expiry is a measured time itself, so it replaces `measured_millis`, which only cluster version 1 sends.
During a gap, a server reports no measured time, or a new term would reject the clocks and move timestamps back by the outage.
Deriving the measured time from the servers' cluster times alone was rejected: a starting server's time can come from a minority of slow clocks, and the correct majority would then look like a step.

The coordinator's own measured time follows the clocks into a gap. At first it stayed there after a correction, so the same term accepted a second wrong step of under 15 minutes, and cells expired early.
Random sequences of steps and restarts found that. It now returns to the confirmed time when the gap closes.

The other six each have one reader that no other value can serve: the two bounds for timestamps, the time of a starting server, the limit, the committed expiry time, and the time that a snapshot holds back.

## What remains

- A running cluster cannot distinguish a correction from a wrong step. It keeps the measured time, and reports the step.
- Clocks that are ahead by less than the accepted gap at a restart of all nodes look like a short outage.
- Only the term that has rejected a step can see its reversal. After a restart, the remaining gap may be the outage or a part of the step, so the operator decides with `--discard-step`.
- A purge can still [wait for a deadline](../../bugs/open/purge-hangs-after-clock-correction.md) that fast clocks have set.

**Tests.** `TimeConfirmationScenarioTest`, `AcceptedClockStepScenarioTest`, `RandomTimeGapScenarioTest`, and `UpgradeTest` on real processes.

## Rules and figures of release 0.3.0

If all nodes stop on Monday and their clocks show Friday when they start, no node can tell whether four days have passed or the clocks are wrong. Expiry cannot be undone, so it waits for an operator.

The *confirmed time* is the last time that expiry has accepted, plus what running nodes have measured since. The amount by which the clocks are past it is a *gap*.
Expiry crosses a gap only when an operator [confirms the time](../../../docs/operations/failures.md#unconfirmed-time).

| Event | Effect |
|---|---|
| Most clocks step over 5 s ahead while a server or the active coordinator runs. | A monotonic clock shows that this time has not passed, so the step is *rejected*. Timestamps and expiry keep the measured time, and `status` reports the step until the clocks are corrected or the time is confirmed. |
| All nodes restart, and the clocks are at most 15 minutes past the expiry time. | This counts as an ordinary restart, and expiry catches up before any range opens. If the clocks have no quorum, there is a gap until they have one. |
| All nodes restart, and the clocks are further ahead, or an earlier rejected step is unresolved. | Timestamps follow the clocks, and expiry continues from the confirmed time. Requests that depend on the gap fail with `TIME_UNCONFIRMED`. |

Until an [upgrade from 0.2.0](../../../docs/operations/upgrade.md) is finalized, there is no confirmation. Expiry then closes a gap at twice real time and is late meanwhile, and a restart of all nodes accepts a rejected step.
