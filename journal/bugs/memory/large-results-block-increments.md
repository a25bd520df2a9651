# One client's large results stall other clients' increments

**Found by** model-run tests of the client and log areas, which appended to large cells with `returnCells()`.

**Symptom.** Without any fault, another client's increments of another table waited up to 17 s.

**Cause.** `AcknowledgementSender.recordCall` and `WriteAdmission.estimateOutcomeDataBytes` estimate an outcome from its request. Results that the client has
already received thus fill the outcome pool, and all increments are refused until one is 5 s old.

**Fix.** The client counts the results that it receives. After 256 KiB, or when a compound is refused, it acknowledges at once, and lists its pending writes as exceptions.
An acknowledgement that waited for them would wait for the very writes that need the memory. The server admits `returnCells` by what the session holds in all its ranges,
so one client gets about a third of the outcomes' memory.

**Cost.** One more request for each 256 KiB of results.

**Tests:** `SessionMemoryScenarioTest.largeResultsOfOneClientDoNotDelayTheIncrementsOfAnother` and `concurrentLargeResultsAreAcknowledgedInsteadOfEvicted`.
