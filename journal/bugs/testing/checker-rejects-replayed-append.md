# The stream's checker rejected the two forms of one append

**Found by** about one seed in six of the cluster simulation, once appends to flushed cells were recorded as suffixes.

**Symptom.** `WRONG_CHANGE`: two consumers had different changes at one position.

**Cause.** One had read the append's suffix before a failover, and the other its whole value from the replay. Both forms are documented, and fold to the same row. The checker applied both to an empty row.

**Fix.** It compares the cells one by one, which now includes their types and deletions. A suffix matches only a longer value that ends with it, and both must yield the same row from the previous one, if any consumer has that.

**Test.** Seeds 19 and 20 failed before, and pass with the same product code. `ChangeCheckerTest` shows that it still rejects differing changes.
