# A repeated restore reported success for a truncated table

**Found by:** A model-run test of the operator's tools, from reading. The simulator reproduced it.

**Symptom:** A `backup restore` was interrupted after it had created its table. The table was then truncated through the HBase API. The repeated restore
succeeded, and the table stayed empty.

**Cause:** The truncated table's successor kept the `creation_token`, by which `finishImport` recognizes the tables that it has created.

**Fix:** The successor has no token. The repeated restore fails with "already exists", and succeeds after a drop.

**Test:** `BackupScenarioTest.repeatedRestoreRefusesATableThatWasTruncated`.
