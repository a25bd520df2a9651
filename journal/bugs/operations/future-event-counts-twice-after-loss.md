# A lost key with a future event time counted twice

**Found by** a model-run test of the documented limits.

**Symptom.** An increment whose event time was 10 minutes ahead was applied again after the loss of its log segment.

**Cause.** The bound of a lost log was its window's end. Only runs recorded later event times.

**Fix.** A range's manifest bounds its unflushed event times that were over 5 s ahead, and is committed with the log's next manifest. The coordinator adds 5 s for the others. Committing the bound before the write would stop clients with fast clocks during each outage of the coordinators.

**Cost.** One commit per minute for a range that receives such events. The limit of `KEY_EXPIRED` can exceed the lost event time by a minute. A key stays unprotected if its log could commit no manifest between the write and the loss.

**Test.** `ReplayAfterLossScenarioTest.lossWithFutureEventTimes`.
