# `--if` on a counter did not compare numbers

**Found by:** A model-run test of the command line as a new user.

**Symptom:** `increment cents=500 --if 'cents<1000'` applied at 5,000, and with `--counter`, `cents>=100` held for every negative balance.

**Cause:** The value was parsed as text, and servers compare unsigned bytes.

**Fix:** An increment's columns are counters in its condition, and a counter permits only `=` and `!=`. Before it compares another column with a number as text, the command reads the cell, and refuses if that is a counter. A signed comparison would need a new operator on the servers.

**Cost:** One read for such a condition. An identity that may not read skips the check, and the server refuses its condition (`SecuredClusterTest`).

**Tests:** `AmbiguousInputTest.conditionOnACounterComparesNumbersOrIsRefused`.
