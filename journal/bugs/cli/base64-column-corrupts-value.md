# A base64 column's padding was stored in the value

**Found by** a model-run test of the command line and its files.

**How it showed.** `Y2l0eQ===Oslo` stored `==Oslo`, and conditions on it were false.

**Cause.** Arguments were split at the first `=`.

**Fix.** `ByteEncoding.findSeparator` skips the padding that completes the name. Unpadded names still work.

**Test.** `DataFidelityTest.paddingBelongsToABase64Column`.
