# A multiprocessing child dropped its buffered writes

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** Forked children buffered 2,000 puts and returned. They exited with 0, and no row was saved.

**Cause:** Before Python 3.13, such a child ends with `os._exit`, without the `atexit` handlers.

**Fix:** In such a child, a thread that is no daemon waits for the other threads and closes the writers. `multiprocessing.util.Finalize` would have closed them while the child's other threads still write.

**Cost:** One thread in such a child.

**Test:** `test_childs_exit_flushes_after_its_threads`.
