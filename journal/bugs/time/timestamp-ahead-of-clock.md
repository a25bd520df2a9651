# With correct clocks, a put got a future timestamp

**Found by** a model-run test of the HBase area, which followed a plain put with a put or delete at `System.currentTimeMillis()`.

**Symptom.** The first cell had the timestamp `now + 1`, so the second write succeeded without effect in up to 13 of 500 attempts.

**Cause.** Timestamps came from the server's estimate of the cluster time. That starts at the midpoint of the vote, and is lowered only to the upper bound.

**Fix.** `TimestampClock` keeps the tightest bounds of all heartbeats. A timestamp is the server's wall clock while that is within them, and otherwise the lower bound.
The lower bound alone would put cells before a time that the application read before its put. Deadlines still use the estimate.

**Cost.** Each timestamp takes three more clock readings.

**Test.** `ServerClockTest`.
