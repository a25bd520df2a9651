# A standby refused reads while its primary had servers of two releases

**Found by** a model-run test of standbys, on real processes.

**Symptom.** A current standby's scans and gets of a row with an expired cell timed out for most of each minute. One range covered ranges of the primary on servers of 0.3.0 and of 0.4.0.

**Cause.** Release 0.3.0 sends no row cutoff, so its spans used the mirrored expiry time, which advances once a minute. A read fails for a cell between the lowest and the highest cutoff of a range.

**Fix.** A response without a cutoff gets the highest one that another server of the primary had sent before the request. No server uses a cell below it, because an expiry that it has not learned is overdue there.

**Cost.** None. With only servers of 0.3.0 in the primary, cells still [expire up to a minute late](cell-vanishes-and-returns.md).

**Test.** `SourceRulesTest`. The simulator cannot run release 0.3.0, so the whole case was repeated on real processes.
