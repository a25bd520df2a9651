# A standby returned a row that its primary never had

**Found by** a model-run test of the fix for [a cell that vanished and returned](cell-vanishes-and-returns.md), which caused it.

**How it showed.** A standby's range covered two ranges of the primary, and could not reach one. In the other, a cell expired, and another column of its row was written 8 s later. The standby returned both cells.

**Cause.** A range's cutoff is the lowest among the complete pages of all its spans, but each span applies its rows independently, also from incomplete pages.

**Fix.** While a range has received a higher cutoff than its own, a cell is overdue if it is below that cutoff and was past its time to live at its row's last write. Hiding the cell was rejected, because the primary may have prolonged the time to live.
Treating every cell below the highest cutoff as overdue was rejected too: in a range with several spans, some cell of a long scan nearly always is.

**Cost.** A read that meets such a cell waits until the whole range has caught up, or fails.

**Test.** `StandbyExpiryScenarioTest.expiredCellIsNotReturnedBesideALaterOne`.
