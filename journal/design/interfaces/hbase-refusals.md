# No silent differences in the HBase API

## Problem

The transcript test compared values and exception types on one connection without faults. It missed timestamps of 0, append results with later
changes, descriptors of dropped tables, an asynchronous connection to the old cluster, and a timeout of 20 minutes. Reading HBase 2.6.4's client and
`HRegion` beside the adapter showed more. A list of N puts waited N timeouts for its schema. Guava's `refreshAfterWrite` returns the old value at any
age, so an idle connection could write to a disabled table.

## Options

Only the chosen options were built.

| Topic | Chosen | Rejected |
|---|---|---|
| Timestamps | A `Cell` that throws, and a `Result` whose lookups ignore timestamps | A `KeyValue` subclass: utilities copy its bytes without calling the getter. A plain `Result`: `getValue` and `getFamilyMap` read timestamps. |
| Result of `append` | Save the append, and throw when its value is read | Refusing the call: results are on by default, so programs that ignore them would break. Exact results: sessions would have to keep cells of up to 10 MiB for retries. |
| Re-created tables | The table ID in each column name | One ID column: a delayed write for the old table could replace the new table's schema. |
| Disabled tables | A lease of 5 s, renewed after 2 s, which `disableTable` waits for | A schema read for each call doubles the latency. The lease's cost is that a long outage of the schemas' range stops all tables; a disabled flag in the cluster map would remove it. |
| Asynchronous connection | A registry that fails | `hbase.client.async.connection.impl`: the factory first asks the registry, which is ZooKeeper, for the cluster ID. |
| Default timeout | Compare the property's source with that of `hbase.defaults.for.version` | Looking for the source `hbase-default.xml`: `HBaseConfiguration.create(other)` erases it. Comparing values: it ignores an explicit 20 minutes. |
| Mutator failures | Each write's future | The client's `failureListener`: mutators share one client, and it knows neither the HBase mutation nor the writing thread. |
