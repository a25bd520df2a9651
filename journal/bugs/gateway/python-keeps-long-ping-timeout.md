# A Python writer stayed with a silent gateway after an earlier outage

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** After both gateways had paused once, a pause of one failed a write after the whole timeout, instead of delaying it by 7 s.

**Cause:** After two ping timeouts, a stream gets a connection whose pings may take the whole timeout, and it kept that connection without end.

**Fix:** A stream returns to the shared connection once a result, or a writer's whole backlog, takes less than the ping interval.

**Cost:** One more reconnect.

**Test:** `test_stream_returns_to_the_short_ping_timeout`.
