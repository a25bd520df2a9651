# Python's watermark falls to 0 while a range is delayed

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** With two gateways that both miss one server, `read_changes` reports the watermark 0 after 7 s, until the server answers. No change is lost.

**Cause:** It changes its gateway after a lasting delay, and a new reader's watermark is 0 until it has caught up.

**Open:** No fix was built. Repeating the previous watermark would be a wrong answer if the cluster's clocks were set back meanwhile, which only the reader in the gateway learns.

**Test:** Expected to fail: `test_watermark_stands_still_during_a_delay`.
