# The repair after a loss restored no put that had an idempotency key

**Found by** a model-run test of the operator's tools.

**Symptom.** The replay of 50 lost puts was refused with the two codes that the manual said to ignore. All rows kept their older values, and `status` was healthy.

**Cause.** A range refused every unknown key, whatever its mutation. A put whose row was lost while its key survived was answered as a duplicate.

**Fix.** During the repair, unconditional puts and deletes run once more, against the cells that are known to be older. See [the design](../../design/operations/repair-replay.md).

**Cost.** Three fields in the loss bound, from cluster version 3 on. While a repair is pending, each keyed put of an affected range reads its cells.

**Test.** `RepairReplayScenarioTest` and `RepairReplayTest`.
