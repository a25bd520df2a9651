# Fingerprints of idempotency keys

A key recorded only that it had been used. A worker that gave an increment and an append of one row the same event ID was told that both were
saved, and lost every append.

| Option | Verdict |
|---|---|
| Scope keys by type and columns | It would apply both mutations, but still hide a changed amount, and it would change the meaning of stored keys. |
| Store the whole mutation | Exact, but it doubles the size of every append. |
| A 64-bit hash of the type and the sorted cells | Chosen. Only mutations of one row with one key are compared, so a collision needs a mistake and a chance of 2^-64. |

The hash is not cryptographic: whoever can write the row can already change it. Its input states the length of the cells, so a condition can be appended
later without changing the fingerprints that are stored.

Since a matching mutation has the same columns, the record no longer names them. It is one cell with 8 bytes for each counter, which removed the
8 MiB limit on keyed increments. The key is also checked before the row, so a duplicate does not depend on the row's cells.

"Duplicate" is a separate outcome that the session retains. Deriving it again on a retry would be wrong: the retry of a mutation that did take effect finds its
own key.

## Event times

Keys made of a topic's offsets repeat after the topic is re-created. A new event with the same amount was then reported as a duplicate, and not billed.

| Option | Verdict |
|---|---|
| Hash the event time into the fingerprint | A replay without an event time, and every key from before the change, would conflict. |
| Compare it with the cell's timestamp | That is the later of the first use and the event time, so it usually is not the event time. |
| Append it to the cell's name | Chosen. It costs 8 bytes for such a key and needs no flag, and the entry stays complete when it is copied. |

Release 0.2.0 would take the longer name for another mutation, so it is written only after finalization. A purge hashes both halves separately, which keeps the comparison of either.
