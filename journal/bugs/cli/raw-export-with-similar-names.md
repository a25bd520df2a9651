# Import refused a raw export whose column names differ by an apostrophe

**Found by** a model-run property test of export and import.

**How it showed.** It reported two columns with one name.

**Cause.** The header was checked under the default escaping, although each record named `escaping=none`.

**Fix.** The header of an export is checked as written, and each record under its own escaping.

**Test.** `FileRoundTripTest.rawExportMayHaveNamesThatDifferByAnApostrophe`.
