# A forked child's own Python client hung

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** A child's `get` with `timeout=3` had not returned after 30 s, if its parent had used a client.

**Cause:** gRPC's process-wide state is inherited without its threads, including that of its timers. `GRPC_ENABLE_FORK_SUPPORT=1` did not help.

**Fix:** Every call in such a child raises an error that names the start methods that work. A client now creates its channels at their first use, so a parent that has only constructed one does not count.

**Cost:** A child whose parent had closed its client worked in 11 of 12 runs, and now always gets the error.

**Test:** `test_child_of_a_process_that_has_used_grpc_gets_an_error`.
