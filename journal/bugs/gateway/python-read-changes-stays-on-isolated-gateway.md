# Python stayed on a gateway that was cut off

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** `read_changes` yielded empty batches for 100 s, although its other gateway was ready. Reading the code then showed the same for a writer whose timeout is shorter than the gateway's.

**Cause:** An empty batch counted as progress. The writer ignored the gateway's `TIMEOUT` for a write that it had already given up.

**Fix:** The reader changes its gateway after 7 s with a `delay_reason`. Readiness would not do, because a gateway is ready while any server answers. The writer heeds every `TIMEOUT`.

**Cost:** While a server is unreachable for all gateways, a reader changes its gateway every 7 s.

**Test:** `test_reader_leaves_a_gateway_that_reports_a_lasting_delay` and `test_writer_with_a_short_timeout_leaves_a_gateway_that_times_out`.
