# A truncated log replica on a running server counted as verified

**Found by** a model-run test of the operator area, from reading. It reproduced in the simulator.

**Symptom.** `wait-replicated` returned, although a holder's replica lacked saved groups. Only the next scrub found it.

**Cause.** The listing of the directory compared the lengths of runs only. A later append also restored the length of an open replica, and was acknowledged behind a hole that no scan passes.

**Fix.** The listing compares a log replica with the size that it had acknowledged before the listing. A write that would start beyond the end of the file fails, so the owner continues on another segment.

**Cost.** One `fstat` for each synced write. Changed bytes in a file of the right length are still found only by a read or the scrub, as for runs.

**Test.** `ReplicaEvidenceScenarioTest.checkFindsALogThatWasTruncatedUnderARunningServer`.
