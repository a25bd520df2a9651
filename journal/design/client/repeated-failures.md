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

## A failure and its unchanged copies are one write

The first version recorded only the writes of a copy, by their encoding. The copy of an unknown increment was therefore [always sent](../../bugs/client/unknown-copy-applies-twice.md), and a modified copy
was [saved once per encoding](../../bugs/client/modified-copy-is-dropped.md). The failed write is now its own first repetition, and a modification ends the relation for good.

| How to detect a modification | Outcome |
|---|---|
| Compare with the failed write's encoding | Not built. An `add` that repeats a value keeps the encoding, and the decoded copy of a put can have another one than its original. |
| Every mutator removes the marker | Not built. It misses a modified array and a modified step of `RowMutations`, and adds a store to every `add`. |
| Compare a 64-bit fingerprint of the content at each write of a copy, and remove the marker if it differs | Chosen. Only failures and their copies pay for it. |

Each client has its own latest repetition, so a copy is also saved only once on another client. To make each of those writes a new one would count twice for two recipients that have both reconnected.

`RepetitionModelTest` compares random faults, copies, modifications, resolves and overlapping flushes with a sequential model. The earlier code failed 60 of its 60 seeds, and this code passed 3,000.

## Costs

- Failures that are repeated out of order apply in that order. A second pass in the right order does not correct that.
- An `UNKNOWN` repetition of a plain put or delete is sent again, because `resolve` cannot decide it.
- A rebuilt mutation is the same call as an intended second one. Only an idempotency key separates them, so this is a stated limit.

`RepeatedFailureTest` and `RepeatedResetScenarioTest` test the rule.
