# A writer's flush waited for another writer's stalled row

- **Found by** a model-run test of the client and its transport.
- **Symptom:** after a writer had written one copy twice, its flush took 30 s, although its row was saved after 20 ms.
- **Cause:** a writer kept only the highest sequence that it had duplicated, and waited for all of the client's writes up to it.
- **Fix:** `PendingDuplicates` holds an owner's duplicates, and a flush waits for exactly those that precede it.
- **Cost:** three more small objects per writer.
- **Test:** `FlushWaitTest`, `RepetitionModelTest`.
