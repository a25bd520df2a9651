# After the refusal of a changed mapping, the restored mapping is refused too

- **Found by** a model-run test of the mapping check, on real processes. No release has it.
- **Symptom:** one partition has uncommitted records, and the connector's `idempotency.key` is changed. The task stops, and stops again at another partition once the setting is restored.
- **Cause:** the task had written the other partitions with the new mapping, and its refusal ended all commits.
- **Fix:** after a refusal, the task takes no further record, and stops once a commit has covered its writes.
- **Cost:** while those writes cannot be saved, the task only logs the refusal.
- **Left:** a crash under the new mapping, or a rebalance while its writes are stalled, can still leave [both mappings with uncommitted records](../open/two-kafka-mappings-block-each-other.md).
- **Test:** `WorkerSimulationTest.restoredMappingContinuesAfterARefusal`.
