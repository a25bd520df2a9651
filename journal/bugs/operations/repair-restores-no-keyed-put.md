# The repair after a loss restored no put that had an idempotency key

**Found by** a model-run test of the operator's tools.

**Symptom.** The replay of 50 lost puts was refused with the two codes that the manual said to ignore. All rows kept their older values, and `status` was healthy.

**Cause.** A range refused every unknown key, whatever its mutation. A put whose row was lost while its key survived was answered as a duplicate.

**Fix.** The manual's procedure was wrong. It now replays puts and deletes as new writes, and ignores no error. A first fix, in which the servers ran keyed puts once more, [caused new losses and was removed](../../design/operations/repair-replay.md).

**Cost.** A worker needs a mode that replaces or omits its keys.

**Test.** `RepairReplayScenarioTest`.
