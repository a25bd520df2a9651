# Import accepted exports that lacked records

**Found by:** A model-run test of the command line as a new user, and one of the documented limits.

**Symptom:** An export without its middle or an emptied JSON Lines file gave exit code 0. A cut export that another followed gave 4, with 944 rows unreported.

**Cause:** Import only compared the numbers of first and last marks, and one invalid line hid a mark.

**Fix:** The marks carry an ID, and the last a count. An invalid line with a mark, a fragment after an export and an empty file are refused. See [the design](../../design/interfaces/export-metadata.md).

**Cost:** An export from which records were removed or copied, and an empty JSON Lines file, need `--allow-partial`.

**Tests:** `TruncatedExportTest.anyTruncationOrOmissionInAConcatenationIsRefused`.
