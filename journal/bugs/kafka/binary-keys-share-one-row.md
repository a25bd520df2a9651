# Distinct keys that are not text share one row

**Found by:** A model-run test of the public interfaces.

**Symptom:** 100 keys of `LongSerializer` overwrote one row, and so did two names with unpaired surrogates.

**Cause:** `StringConverter` replaces invalid bytes by U+FFFD, and `String.getBytes` replaces a surrogate by `?`.

**Fix:** A record is invalid if the mapping reads U+FFFD from `StringConverter`, or an unpaired surrogate. The manual and the errors recommend `ByteArrayConverter`.

**Cost:** One more pass over each string. Text with a real U+FFFD needs `ByteArrayConverter`.

**Tests:** `StoredValuesTest.binaryKeyIsUnchangedOrInvalid` and `distinctValuesGiveDistinctBytesAndEqualOnesTheSame`.
