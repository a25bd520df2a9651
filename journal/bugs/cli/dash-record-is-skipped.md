# Import skipped a first record of short dashes

**Found by:** A model-run test of the fix for [ambiguous input](ambiguous-input-is-misread.md), which caused it.

**Symptom:** Below `key,country`, the record `--,-` was skipped with a warning and exit code 0.

**Cause:** Any first record of dashes counted as the header's underline.

**Fix:** Each field of an underline has three characters, as in Markdown, or the width of its column's name, as from sqlcmd. A record of that shape is still skipped with the warning.

**Test:** `AmbiguousInputTest.recordOfShortDashesIsNotAnUnderline`.
