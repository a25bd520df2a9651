# An expired hash hid the later use of its idempotency key

**Found by** a model-run attempt to break the fixes of purges.

**How it showed.** With purges and snapshots in a loop, 45 of 1,245 replays of reused keys were evaluated again.

**Cause.** Two fixes interacted. The purge put new hashes in older runs than existing ones, assuming that it drops an expired hash. Another fix makes merges keep expired entries during a snapshot.

**Fix.** Existing hashes pass through the same batches. They come last, lose within a batch, and later batches become older runs.

**Test.** `HashedKeyTest.laterUseOfAKeyReplacesAnExpiredHashThatThePurgeRetains`.
