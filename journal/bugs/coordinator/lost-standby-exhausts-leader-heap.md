# A standby that was lost during its copy exhausted the leader's heap

**Found by:** a model-run test of the coordinator area, which cut off a standby while it received a snapshot.

**Symptom:** `status` stayed healthy, and metadata traffic ended the leader with `OutOfMemoryError`.

**Cause:** The snapshot's write has no timeout, and later proposals queued behind it without a limit.

**Fix:** The standby is [missing until it has the snapshot](wait-replicated-precedes-metadata-copy.md). The leader disconnects any follower whose queue
exceeds 32 full transactions, at most an eighth of the heap. A timeout would not bound the bytes, and would end a slow copy that progresses.

**Cost:** A standby cannot join while more than that is committed during each copy: 128 MiB with the default `memory`.

**Test:** `StalledMemberTest.leaderBoundsTheProposalsQueuedBehindAStalledSnapshot`.
