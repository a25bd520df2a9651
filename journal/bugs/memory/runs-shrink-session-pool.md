# The runs of idle ranges shrank the session pool, and writes failed

**Found by** a model-run test of the memory area, which attacked [the larger range budget](range-budget-refuses-ranges-that-fit.md).

**Symptom.** Four servers with `memory=256MiB` held 14,000 ranges with two runs each, which the earlier budget admitted too. After a kill, 58,000 increments of 400 clients timed out; before that change, none did.

**Cause.** Runs counted as borrowed memory, so the session pool fell from 51 to 13 MiB. The marks needed 17 MiB, and were spilled and reloaded continuously.

**Fix.** Only ranges that exceed the eighth of the heap without any runs borrow, with their share of the runs. A balanced cluster that the earlier budget admitted keeps its whole pool.

**Remaining risk.** As before that change, the runs of the other ranges rely on the pools not being full at once. A cluster with more ranges serves fewer clients without spills.

**Test.** `RangeMemoryScenarioTest.rangesBeyondTheirMemoryShrinkTheSessionPool`.
