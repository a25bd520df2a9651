# Old metadata can become active, and overwrote the current copy

**Found by:** a model-run review of the journal; `StaleQuorumTest` reproduces it.

**Symptom:** One coordinator has an old disk, another lagged, and the current one and all servers that acted on its metadata are unreachable. The first two
elect a leader. When the third joined, its copy was deleted.

**Cause:** No reachable node has a trace of the later batches, so this state equals an ordinary restart with one coordinator down. The same holds if two
coordinators lose their data and the third lagged.

**Fix:** Partial. A member whose leader lacks more than its last transaction keeps its files in `replaced-VERSION`. A last transaction alone is not kept,
because every crash of a leader can leave an uncommitted one. The election itself stays open: preventing it would require all three coordinators after every
restart of two. Refusing to join would not undo it, and would leave the cluster without a third coordinator.

**Cost:** The archive stays until an operator deletes it. An uncommitted batch that was the first of its term, or had several transactions, is archived too.

**Test:** `StaleQuorumTest`, of which `quorumHasEveryCommittedBatch` is expected to fail.
