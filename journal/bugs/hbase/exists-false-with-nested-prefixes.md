# `exists` was false for a get that returned cells

**Found by:** A model-run test of the HBase area, which compared the adapter with HBase 2.6.4.

**Symptom:** With `MultipleColumnPrefixFilter("gps", "gps_lat")`, `get` returned a cell and `exists` false.

**Cause:** `FilterPushdown` took the filter for the union of its prefixes, and so fetched one cell. HBase's filter accepts less if one prefix extends
another.

**Fix:** The client evaluates such a filter, with no column or row limit on the server.

**Cost:** The unselected cells of such reads cross the network.

**Test:** `TableCallTest.existsAgreesWithGetForNestedPrefixes`.
