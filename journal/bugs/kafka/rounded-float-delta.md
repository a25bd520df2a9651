# A rounded float counts as an exact delta

**Found by:** A model-run review of the public interfaces.

**Symptom:** A delta of 16777217 with the type `float` would bill 16777216.

**Cause:** The bound for exact integers was that of a double.

**Fix:** A float has the bound 2^24.

**Cost:** None.

**Tests:** `StoredValuesTest.valueThatWouldChangeIsInvalid`.
