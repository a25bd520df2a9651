# Uncommitted records of two Kafka mappings stop the task under either

- **Found by** a model's review of the mapping check, and shown in the simulator.
- **Symptom:** a mapping is changed while one partition has uncommitted records, and the worker crashes after it has written another partition. Each mapping is then refused at one of the two.
- **Cause:** the check covers a partition only at its first record, and one refusal stops all partitions.
- **Open:** no fix was built. To try: after a refusal, continue each matching partition up to its stored end, so that one run with each mapping finishes both.
- **Test:** `WorkerSimulationTest.restoredMappingContinuesAfterACrashWithTheChangedOne` is expected to fail.
