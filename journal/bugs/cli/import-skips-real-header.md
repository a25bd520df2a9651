# Import skipped the real header as a title

**Found by** a model-run review of the known limits.

**How it showed.** In `part,kind / 17,wheel / 18,key / 19,door`, the third line became the header.

**Cause.** The header is the first line that contains the key column's name, and all earlier lines were skipped with a warning.

**Fix.** If an earlier line has a value in each of the header's columns, import names both lines and stops. Text with a space after a comma is still a title. It also stops if the first record has the key column's name elsewhere, as below the title `Sorted by,key`.

**Cost.** A title that fills every column must be deleted first. A row above 16 MiB is still written in parts, since no mutation can hold it.

**Test.** `FileRoundTripTest.completeRecordAboveTheHeaderIsNotSkipped`.

[One rule](../../design/interfaces/export-metadata.md#one-rule-for-a-second-header) has since replaced the guesses about headers.
