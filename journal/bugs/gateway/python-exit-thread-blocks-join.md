# A multiprocessing child deadlocked when it joined its threads

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** A forked child that had used a writer, and then joined every thread that is no daemon, never ended.

**Cause:** The thread that flushes at the child's exit started with the first writer, and waits for the main thread.

**Fix:** It starts only after the child's target has returned.

**Cost:** None.

**Test:** `test_child_can_join_its_threads`.
