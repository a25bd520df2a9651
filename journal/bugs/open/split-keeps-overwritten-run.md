# A shared run stays although all its rows are overwritten

- **Found by** a model-run test of disks.
- **Symptom:** after a split into about 60 parts, the table takes 10 times its live size.
- **Cause:** a run's garbage sample has 128 cells, so some parts have none, estimate no garbage, and keep the whole file.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: trim such runs eagerly in a table without a time to live.
- **Test:** `SharedFileScenarioTest.sharedRunIsDeletedOnceAllItsRowsAreOverwritten`, an expected failure.
