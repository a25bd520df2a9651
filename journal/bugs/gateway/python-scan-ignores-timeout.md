# Python's scans and huge timeouts ignored the timeout

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** With paused servers and `timeout=2`, a scan failed after the gateway's 30 s. A `get` with an infinite timeout never returned.

**Cause:** A stream had neither a deadline nor a timer. A huge deadline overflowed in gRPC.

**Fix:** A watchdog cancels a stream whose next response is overdue. On request, the gateway answers each page without rows with a `resume_key`, so a selective scan shows its progress and resumes there. A timeout counts as at most three years.

**Cost:** One thread for each open stream. With a gateway of 0.3.0, a scan that finds no row for `timeout` seconds now fails.

**Test:** `test_each_read_ends_at_the_clients_timeout`, `test_scans_timeout_excludes_progress_and_the_callers_pauses` and `test_each_call_ends_with_an_extreme_timeout`.
