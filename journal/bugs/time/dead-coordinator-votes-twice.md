# A dead coordinator counted as an additional machine

**Found by** a model-run test of the coordinator area, which killed two of five machines, one of them the active coordinator's.

**Symptom.** Expiry stopped, and `status` counted six machines, of which three responded.

**Cause.** A new term named each coordinator's machine by its host until it answered. A dead one counted under that name, and under its server's `machine`.

**Fix.** The cluster record stores each coordinator's last reported `machine` in the new field `coordinator_machines`, and a term starts with those names.

**Test.** `ClusterTimeTest.deadCoordinatorOfAnEarlierTermCountsAsItsMachine`.
