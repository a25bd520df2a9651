# A normal exit lost buffered writes on Python 3.12.2

**Found by:** A model-run test of faults that similar public projects have had, on real processes.

**Symptom:** The flush at exit failed with "can't create new thread at interpreter shutdown", and most programs then hung.

**Cause:** CPython 3.12.0 to 3.12.2 starts no thread after the main one has ended, and gRPC starts two for a bidirectional stream. The failed start leaves a call that nothing completes, for which closing the channel waits.

**Fix:** After that error, the writer never closes the channel, and sends each request as a call of its own, which needs no thread. Opening the stream early would not have covered a reconnect, and refusing those versions would have stopped programs that close their writers.

**Cost:** In that mode, one request is in flight at a time.

**Test:** `test_exit_flushes_without_a_new_thread`.
