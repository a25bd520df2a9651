# Repeating the mutation of a failure

## Problem

A failure reaches its future, the listener and up to two flushes, and each recipient may repeat it. An increment must still count once. The client deduplicated only increments and appends, and `RowHistory` guessed
from the puts and deletes in between whether a further repetition was intended. Each refinement ([1](../../bugs/client/joined-repetition-reorders-writes.md), [2](../../bugs/server/repeated-increment-outlives-reset.md)) left another wrong counter.

No guess can work. For the calls copy, reset, copy, one test expected the increment to apply again and another forbade it.

## Options

| Option | Outcome |
|---|---|
| Deduplicate only increments and appends | Two recipients that each repeat a delete and an increment lose the counter. |
| Also send a copy again after its columns were overwritten | Built first. It counted twice after a new reset, and a repeated put replaced a later step. |
| `retry(failure)`, which works once | Not built. It is the rule below with a new method, and existing programs would not get it. |
| Save the copy of any mutation once per client | Chosen. |

Recipients that repeat the same failures in order get the result of one pass, in any interleaving. `RowHistory` is gone, and an ordinary write no longer takes the deduplicator's lock.

## Costs

- Failures that are repeated out of order apply in that order. A second pass in the right order does not correct that.
- An `UNKNOWN` repetition of a plain put or delete is sent again, because `resolve` cannot decide it.
- A rebuilt mutation is the same call as an intended second one. Only an idempotency key separates them, so this is a stated limit.

`RepeatedFailureTest` and `RepeatedResetScenarioTest` test the rule.
