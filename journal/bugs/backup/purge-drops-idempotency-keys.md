# A purge dropped idempotency keys

**Found by** two model-run tests, of the storage engine and of recorded histories.

**How it showed.** A keyed increment with a false condition went to a row that did not exist. After a purge, its replay was evaluated again and billed.
The manual admitted the same for deleted rows, and it also held for rows whose cells had expired.

**Cause.** An idempotency key contains its row key and a result, so the purge dropped the key of every row without a cell.

**Fix.** The purge keeps such a key as a SHA-256 hash, without its result. Hashes have no order, so `HashedKeyBatch` sorts them in a sixteenth of the
cache's size, and each batch becomes a run. A keyed mutation looks up its hash only while its range has such a run.
A load that began before the purge ended cannot prove that a hash is absent, so it is repeated.

Dropping only the keys of rows with a tombstone was rejected. A compaction removes tombstones at any time, and replays to deleted rows would still count twice.

**Cost.**
- Run format 4.
- Until the retention ends, a keyed mutation of the range makes two lookups, the range does not merge, and both halves of a split keep all hashes.
  A range's reported size omits them, or splits would never end.
- Someone who has the files, and guesses both the row key and the idempotency key, can confirm the guess during the retention.
- The duplicate's result has no values, since those are the erased data.

**Tests.** `PurgeScenarioTest.keyOfAFalseConditionSurvivesPurgesASplitAndAFailover` and `HashedKeyTest`.
`onlyDeletedRowsLoseTheResultsOfTheirIdempotencyKeys` replaces a test that required the keys of deleted rows to vanish.
