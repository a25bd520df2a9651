# An earlier release's HBase adapter used a separate schema

**Found by** a model-run attempt to break the HBase adapter's fixes.

**How it showed.** Against a new cluster, the adapter of a0193c9c dropped an enabled table, and its schema changes had no effect on new clients.

**Cause.** Schemas had moved into the metadata, and replies had changed, under the same protocol version.

**Fix.** Protocol version 4 refuses earlier clients and nodes in the handshake.

**Cost.** An upgrade needs a full stop, and new client jars.

**Test.** `ClusterNetworkTest` covers the refusal of another version. No test runs the earlier adapter.
