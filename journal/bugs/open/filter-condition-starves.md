# A `checkAndMutate` with a filter timed out on a busy counter

- **Found by** a model-run test of clients and connectors.
- **Symptom:** with about 6,000 increments a second on its cell, a call whose filter always held took 22 s or failed after 30 s. HBase needs under 0.1 s.
- **Cause:** the adapter read the row, wrote if the cell was unchanged, and otherwise started over.
- **Fix:** the server repeats a single `SingleColumnValueFilter` of bytes itself. A list of several, or another comparator, still starts over: a `Condition` cannot express those. A tester of the first fix found that it also took a null operand, and a comparison beside an empty list, which accepts every row; both keep the loop.
- **Test:** `FilterConditionTest.singleComparisonIsTestedByTheServer`, and `conditionOfAListHoldsAfterAnIncrement`, which is expected to fail.
