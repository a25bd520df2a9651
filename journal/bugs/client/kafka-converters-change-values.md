# Kafka's converters change values before the sink sees them

**Found by:** A model-run test of the sink.

**Symptom:** A delta of 18446744073709551621 billed 5 cents.

**Cause:** `JsonConverter` keeps the low 64 bits of an integer, and rounds a fraction to a double. With a schema, it reads `"9"` as 0 and 2.5 as 2. `SimpleHeaderConverter` reads the IDs `007` and `7` as one number.
The sink gets only their result, and a task cannot read its worker's default converters.

**Fix:** A connector must name its converters, and these two are refused. The plugin has `ExactJsonConverter`, which parses schemaless JSON itself. With a schema it calls Kafka's converter, for its
logical types, and then checks each value against its own parse. An optional exact converter would have left the default wrong.

**Tests:** `ExactJsonConverterTest`, which also shows what the refused converters do, and `ConnectIT`.
