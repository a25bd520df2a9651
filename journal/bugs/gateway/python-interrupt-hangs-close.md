# Ctrl-C during a Python write made close hang

**Found by:** A model-run test of faults that similar public projects have had, on real processes.

**Symptom:** After one SIGINT in a loop of puts, `close` waited forever.

**Cause:** The exception came between the write's registration and its activation. A handler that called the writer could also deadlock on the buffer's lock.

**Fix:** An application's thread holds no lock and makes one atomic step, a `SimpleQueue.put`. The writer's own threads do everything else.

**Cost:** One more handoff between threads for each write and wait. With the writer's other fixes, a put of 1 KB to a fake gateway took 14.6 to 15.9 µs of CPU time, against 13.5 to 13.8 µs before, in three alternating runs.

**Test:** `test_signal_handler_may_run_at_each_point_of_a_call`.
