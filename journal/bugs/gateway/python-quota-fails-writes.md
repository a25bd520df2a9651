# Under a quota, a Python writer's writes timed out

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** With a quota of 200 rows/s, 12,046 of 30,000 puts failed after 90 s, and so did 10 increments of another table.

**Cause:** The gateway blocked the whole stream for the quota, and each write's timeout ran while it waited there.

**Fix:** On request, the gateway refuses a throttled table's rows with `throttled` instead of blocking. The writer queues that table's writes, and releases two for each one that is saved and one every 50 ms.
They time out only without progress of their table. A fixed window for each table would have let one stalled range stop the others.

**Cost:** A throttled row is sent to the gateway about twice.

**Test:** `test_quotas.py`.
