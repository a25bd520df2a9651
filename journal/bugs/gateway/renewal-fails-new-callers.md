# A renewal of a gateway's certificate failed the writes of new callers

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** While `tls.key` was replaced and `tls.crt` was not, a new caller got `INVALID_ARGUMENT`, and its writer failed all its writes.

**Cause:** The gateway reads the files again for each caller's client, and reported that failure as the caller's.

**Fix:** The status is `UNAVAILABLE`, so the caller retries, also through other gateways.

**Cost:** None. A new caller still waits until the files match.

**Test:** `test_new_caller_retries_while_the_gateways_files_are_partly_replaced`.
