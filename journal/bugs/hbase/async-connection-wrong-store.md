# An `AsyncConnection` configured for HBase wrote to Rowshard

**Found by:** A model-run test of the HBase area, which compared the adapter with HBase 2.6.4.

**Symptom:** A dual writer counted 200 in Rowshard and nothing in HBase.

**Cause:** `RowshardRegistry` sets `hbase.client.async.connection.impl` in the application's configuration. A later copy inherited it, and that class
ignored which registry it was given.

**Fix:** `SelectedAsyncConnection` opens HBase's own connection unless the registry is Rowshard's. Removing the setting instead would race with a
concurrent `createAsyncConnection`.

**Test:** `TableCallTest.copiedConfigurationWithAnotherRegistrySelectsHBase`.
