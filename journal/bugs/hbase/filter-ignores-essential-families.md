# The adapter ignored a filter's essential families

- **Found by** a model-run test of the clients area, which compared random reads with HBase 2.6.4.
- **Symptom:** in a table with several families, `SingleColumnValueFilter` with `setFilterIfMissing(true)` and `ColumnValueFilter` gave other rows than HBase under `SkipFilter`,
  `WhileMatchFilter` or `MUST_PASS_ONE`. For example, `WhileMatchFilter` ended the scan at a row without the tested family, which HBase skips.
- **Cause:** `hbase.hregion.scan.loadColumnFamiliesOnDemand` defaults to true. `RegionScannerImpl` then decides on a row from the families for which `Filter.isFamilyEssential` holds,
  and filters the others afterwards. `RowEvaluator` evaluated all families in name order.
- **Fix:** `RowEvaluator` uses HBase's order, unless the read disables loading on demand. Reversed scans are unchanged, because HBase refuses them unless it is disabled.
- **Test:** `RowEvaluatorTest`. After the fix, 30,000 random reads, with time ranges and a flushed HBase table, differed only by the first bug below; they omitted the next three.

## Behavior of HBase that the adapter does not reproduce

- If `SingleColumnValueExcludeFilter` removes every essential cell, `FilterWrapper` omits `filterRow`, and HBase returns the other families of a rejected row.
- `ColumnCountGetFilter` reports `filterAllRemaining` within a row, which closes a family's scanner for the rest of the region. Its Javadoc calls it unsuitable for scans.
  The adapter returns the first columns of every row. It evaluates one filter for the whole scan, so ending there would also omit the rows of later regions, which HBase returns.
- `PrefixFilter` compares beyond the end of a shorter row key: after the row `\x00`, the prefix `\x00\x00` finds nothing.
- A reversed `PrefixFilter` computes its seek hint with signed bytes, so the prefix `a\xFF` seeks to `a\x00`, past its rows.
- Until a flush, a time range can return an overwritten version in a family with one version.
