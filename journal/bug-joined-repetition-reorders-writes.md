# A joined repetition reverses a thread's writes (open)

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** a thread repeated a failed delete and put of one row, after another thread had repeated only the put. Its flush succeeded, and the row was absent.
- **Cause:** the put [joined](bug-own-failures-not-listed.md) the other thread's repetition, which preceded the delete.
- **Not fixed.** Joining only mutations that are not idempotent was rejected by analysis: if both threads repeat a delete and an increment, the second delete
  would apply and the second increment would not, which loses the counter. A fix must order the repetitions of a row across failures.
- **Avoidance:** repeat a row's failures on one thread, or give each thread its own client.
- **Test:** `RepeatedFailureTest.joinedPutFollowsTheEarlierWritesOfItsThread`, expected to fail.
