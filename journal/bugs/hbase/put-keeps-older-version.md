# A put with a current value and an older version stored the older one

- **Found by** a model-run test of the hbase area, which compared results with HBase 2.6.4.
- **Symptom:** a get returned yesterday's value.
- **Cause:** the encoder compared a timestamp with the sentinel for an absent one, so any timestamp won.
- **Fix:** both values are sent as steps of a compound mutation, and the server's time decides, as for separate puts.
- **Cost:** such a put has the limit of 65,536 columns. In a `RowMutations` with an idempotency key, its fingerprint differs from that of earlier clients.
- **Test:** `TimestampArgumentScenarioTest.valuesOfOneColumnTakeEffectLikeSeparatePuts`.
