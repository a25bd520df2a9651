# Logs wait 10 s for a silent follower although a nearly full one has space

**Symptom.** Of three racks, one was full and one was cut off from the other servers. In 6 of 30 seeds, writes to the third rack stalled for 10 s.

**A wrong guess.** The known issue blamed the time until both racks are evicted as unusable. Traces of three seeds showed no such eviction.

**Cause.** A burst of new segments filled the nearly full disk for a moment, so logs listed its server as failed. `Placement` ranked that no better than the server that was cut off, and lower
once its disk counted as full. New spares went to the silent server, where each attempt took a timeout of 5 s.

**Fix.** A suspect that has not responded since it was late or failed ranks below one that has. None of 100 seeds then stalled.

**Rejected on paper:** excluding the evicted server for its quarantine. The cluster would count as full, and refuse writes that it now saves.

**Test.** `FaultIsolationScenarioTest.otherRangesDoNotStallWhileOneRackIsFullAndAnotherIsCutOff`.
