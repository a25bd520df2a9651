# Reading the result of a wide increment took quadratic time

- **Found by** a model-run test of the clients area, from reading the code.
- **Symptom:** the HBase adapter looks up each column of an increment's result twice. For 52,000 columns, about the most that fit a result, those lookups took 16.7 s; the default operation timeout is 30 s.
- **Cause:** `WriteResult.findColumn` searched linearly.
- **Fix:** a binary search. The linear search remains for an absent column and for unsorted or repeated columns, which the public constructors accept.
- **Test:** `WriteResultTest`. Tests assert no speed, so `lookupInAscendingColumnsIsNotLinear` overwrites two columns that only a linear search would compare.
