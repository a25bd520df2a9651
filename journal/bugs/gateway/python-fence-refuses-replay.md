# A Python writer used up the key of an increment that was never counted

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** After outages had left 32 MiB of unknown puts, the replay of a put and an increment of one row failed with `KEY_CONFLICT` for the increment.

**Cause:** The memory for unknown writes stays full while their rows are not written. Every further unknown write was replaced by a mutation without an effect, however small it was.

**Fix:** A write of up to 500 bytes, which is the overhead of its replacement too, is always retained.

**Cost:** At most twice the memory for each such write. A larger write can still get `KEY_CONFLICT`.

**Test:** `test_replay_counts_an_increment_after_many_unknown_writes`.
