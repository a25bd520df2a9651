# A joined repetition reversed a thread's writes

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** a thread repeated a failed delete and put of one row, after another thread had repeated only the put. Its flush succeeded, and the row was absent.
- **Cause:** the put [joined](bug-own-failures-not-listed.md) the other thread's repetition, which preceded the delete.
- **Fix:** while a repeated copy is reachable, the client records its later writes to that row. If one lies between the repetition and a duplicate, the duplicate fails with
  `ALREADY_SAVED`, unless all are unconditional increments, which commute.
- **Rejected:** sending idempotent duplicates again. If both threads repeat a delete and an increment, the second delete would lose the counter.
- **Cost:** if two threads each repeat several puts of one row, the later one gets errors although the row is correct. A retry loop must not repeat that code.
- **Test:** `RepeatedFailureTest.duplicatePutThatCannotFollowAnEarlierWriteFails`, `duplicateAfterADeleteAwaitsThePendingRepetition`.
