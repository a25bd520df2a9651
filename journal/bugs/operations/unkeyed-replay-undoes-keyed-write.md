# The repair left older values in rows that had writes with and without keys

**Found by** a model-run test of the repair after a loss.

**Symptom.** A lost put had no key, and a later put of its cell had one. After the manual's replay, the cell had the first value.

**Cause.** The replayed put got the current time, so the duplicate took its cell for a later write.

**Fix.** The procedure writes [all puts and deletes as new writes](../../design/operations/repair-replay.md), so none is a duplicate.

**Test.** `RepairReplayScenarioTest.repeatsInAnyOrderChangeNothingAndTheReplayRestoresEveryRow`.
