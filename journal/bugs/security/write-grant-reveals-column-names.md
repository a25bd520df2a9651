# A client with only `write` derived a row's column names

- **Found by** a model-run test of the client and its transport.
- **Symptom:** the error of an oversized `RowMutations` stated a total that included the names in a deleted column range. Bisection found a name in about 15 requests.
- **Cause:** `write` permitted steps that read the row. Whether such a mutation is rejected depends on the row, so a vaguer message would not help.
- **Fix:** a delete with a column range or a timestamp needs `update` or `read`. A timestamp alone reveals less: whether a cell's expiry waits for `confirm-time`. A timestamped put [stays permitted](write-grant-refuses-timestamped-puts.md).
- **Cost:** a writer that has only `write` needs `update` for these mutations. Writers from before the grant `update` have it already.
- **Test:** `WriteGrantScenarioTest.mutationsThatReadTheRowNeedReadOrUpdate`.
