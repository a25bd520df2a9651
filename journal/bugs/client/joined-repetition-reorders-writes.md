# A joined repetition reversed a thread's writes

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** a thread repeated a failed delete and put of one row, after another thread had repeated only the put. Its flush succeeded, and the row was absent.
- **Cause:** the put [joined](own-failures-not-listed.md) the other thread's repetition, which preceded the delete.
- **Fix:** copies of puts and deletes are always sent. So is that of an increment or append after the client's own unconditional puts or deletes of all its columns; otherwise repeating
  a delete and an increment twice would lose the counter.
- **Rejected:** refusing a duplicate after any other write to its row. Another model-run attempt showed that a thread that repeated a whole batch then never succeeded.
  Sending it after any possible overwrite counted twice, as a third attempt showed.
- **Replaced:** the client now [saves every copy once](../../design/client/repeated-failures.md), and no longer tracks overwrites.
- **Test:** `RepeatedFailureTest.interleavedRecipientsGetTheResultOfOnePass`.
