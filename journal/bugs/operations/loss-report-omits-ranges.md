# A loss report named only 1,000 ranges

**Found by** a model-run test of the operator's tools.

**Symptom.** After the loss of 1,200 ranges, no command showed the bounds of 200, so the repair left their counters wrong.

**Cause.** The report kept its first 1,000 entries, and the history halved that list for long keys.

**Fix.** Entries are merged instead: adjacent ones first, then any two of one table, and at last an entry covers its whole table.

**Cost.** An entry can cover unaffected ranges, whose repair changes nothing. A stored report still omits tables if their names alone exceed a metadata record.

**Test.** `LossHistoryTest.entriesCoverEveryAffectedRange`.
