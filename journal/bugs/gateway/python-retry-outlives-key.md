# A Python writer's retry counted twice after a short key retention

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** With a key retention of 30 s and replies lost for 40 s, one increment of 250 succeeded with a total of 500.

**Cause:** The writer retried for its whole timeout, whatever the retention. An attempt in a paused gateway had no bound at all.

**Fix:** Requests carry `send_time_millis`, and retries `retry_age_millis`. The gateway [ends every attempt](../../design/interfaces/gateway.md#the-keys-retention) at 3/4 of the retention, and the writer then reports `UNKNOWN`.

**Cost:** Two fields, which a gateway of 0.3.0 does not get. The gateway looks up each table of a request on its client's event loop, and refreshes its map for a request with retries. A retention below 40 s shortens its timeout.

**Test:** `test_retry_after_the_key_retention_is_refused` and `test_attempt_that_is_delayed_beyond_the_key_retention_has_no_effect`.
