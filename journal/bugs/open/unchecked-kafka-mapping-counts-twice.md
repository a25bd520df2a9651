# A change of the Kafka mapping that the check misses counts records twice

- **Found by** a model's review of the mapping check, and shown in the simulator.
- **Symptom:** a replayed record takes effect again if a changed converter yields another table, row or key. It also does after any such change if release 0.3.0 has committed the offset, or an operator has set or reset it.
- **Cause:** the hash omits the converters, and those offsets have no metadata.
- **Open:** no fix was built. A converter's change is the remedy for several errors that stop a task, so a hash of its settings would refuse that. Refusing offsets without metadata would stop every upgraded connector.
- **Tests:** `changedConverterDoesNotApplyUncommittedRecordsAgain` and `changedMappingDoesNotApplyRecordsAgainAfterOffsetsWithoutMetadata` in `WorkerSimulationTest` are expected to fail.
