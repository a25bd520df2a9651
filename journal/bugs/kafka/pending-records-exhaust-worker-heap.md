# An outage exhausts the worker's heap

**Found by:** A model-run test of the connectors.

**Symptom:** A task with a buffer of 32 MiB filled a heap of 512 MiB.

**Cause:** The buffer counted each mutation, but retained its record's parsed value and bytes too.

**Fix:** A pending record keeps only its position. For a dead-letter queue or an error log it also keeps the consumer's record, whose bytes count.

**Cost:** Their size comes from Connect's `InternalSinkRecord`, which is not a public API. An estimate from the converted value would miss schemas and removed fields.

**Tests:** `PendingRecordTest`.
