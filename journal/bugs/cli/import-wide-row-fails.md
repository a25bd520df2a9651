# Import failed on the version markers of a wide row

**Found by:** A model-run attempt to break the clients' fixes, from reading the code.

**Symptom:** With markers on the latest versions of 40,000 cells of a row, the job's write failed with "the mutation exceeds the limit of 65536 columns".

**Cause:** `ImportWrites` joined a delete and the versions that it reveals in one mutation.

**Fix:** Above that limit, it writes the delete in parts and then the revealed cells.

**Cost:** Those writes are not atomic together. A failed part fails the task, and its retry writes the row again.

**Tests:** `ImportWritesTest.versionMarkersRevealTheCellsOfAWideRow` and `familyVersionMarkerRevealsTheCellsOfAWideRow`.
