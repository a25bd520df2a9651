# One client's large results stall other clients' increments

**Found by** model-run tests of the client and log areas, which appended to large cells with `returnCells()`.

**Symptom.** Without any fault, another client's increments of another table waited up to 17 s.

**Cause.** `AcknowledgementSender.recordCall` and `WriteAdmission.estimateOutcomeDataBytes` estimate an outcome from its request. Results that the client has
already received thus fill the outcome pool, and all increments are refused until one is 5 s old.

**Open.** No fix was attempted, for lack of time. The client could count the bytes of its replies, and the server could limit a session across its ranges.

**Test,** expected to fail: `SessionMemoryScenarioTest.largeResultsOfOneClientDoNotDelayTheIncrementsOfAnother`.
