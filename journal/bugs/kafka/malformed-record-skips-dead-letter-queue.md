# Malformed JSON is committed although the dead-letter queue refuses it

**Found by:** A model-run test of the connectors.

**Symptom:** A record of 2 MB with a repeated field was in neither the table nor the queue.

**Cause:** Connect does not wait for the dead letter of a converter's exception.

**Fix:** `ExactJsonConverter` returns a `MalformedValue`, and the task reports the record. That value throws on every access. A marker with ordinary contents could be removed by a transformation, and a constant delta would then be billed.

**Cost:** The converter no longer suits other connectors. A transformation that reads the value fails on [Connect's path](transformation-failure-skips-dead-letter-queue.md).

**Tests:** `WorkerSimulationTest`, `StoredValuesTest.transformationDoesNotHideAMalformedDocument`.
