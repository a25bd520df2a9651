# An unfinalized cluster of 0.2.0 returned expired cells after an outage

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After an outage of three hours, a cell with a time to live of one hour was returned, and `status` was healthy.

**Cause.** In cluster version 1, servers took the lagging expiry time for the due one.

**Fix.** They refuse requests for such cells until expiry has caught up, and `status` names the remedy. The refusal is retried, because version 1 cannot store a rejection for this cause.

**Cost.** These requests time out for up to the length of the outage, unless the operator finalizes and confirms the time.

**Test.** `TimeConfirmationScenarioTest.version1ClosesTheGapAtTwiceRealTime`.
