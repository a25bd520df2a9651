# A purge hung after clocks that were ahead had been corrected

**Found by** a model-run test of the fixes of time, on real processes.

**How it showed.** All nodes restarted 40 days ahead, and an incrementing client was killed. After the correction, `table purge --timeout=60s` still ran after 506 s.

**Cause.** A purge waited until both the cluster time and the monotonic clock had passed the deadline of each retained outcome, and that wait counts as progress.

**Fix.** It uses only the monotonic clock, as the client's timeout does. It also does not wait for a deadline so far ahead that the server refuses its retry, which covers a next owner.
The session's high-water mark stays, so no retry applies twice.

**Open.** If the range reopens after a correction of under two hours, its owner cannot distinguish the stored deadline from that of a long `deliveryTimeout`,
and the purge waits for it. Not waiting would turn valid retries into `UNKNOWN`. `nextOwnerPurgesAfterASmallCorrection` is expected to fail.

**Tests.** `ClockStepScenarioTest.purgeWaitsOnlyForTheDeliveryTimeoutAfterACorrection` and `nextOwnerPurgesAfterALargeCorrection`.
