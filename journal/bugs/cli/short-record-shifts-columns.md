# Import stored a short CSV record in the wrong columns

**Found by:** A model-run test of the command line as a new user.

**Symptom:** An omitted field, an unquoted line break or a cut file stored wrong counters, with exit code 0.

**Cause:** Only records with too many fields were rejected.

**Fix:** A record that ends before the header's last name is rejected, also from the file of rejected records. `--allow-short-records` permits it, unless it also lacks its line break.

**Cost:** Files that omit trailing delimiters need the flag.

**Tests:** `AmbiguousInputTest.shortRecordIsRejectedAlsoFromTheRejectsFile`.
