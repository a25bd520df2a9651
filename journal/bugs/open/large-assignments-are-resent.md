# Above 16 MiB of assignments, each commit makes the coordinator send 16 MiB again

- **Found by** a model-run test of the core at its limits.
- **Symptom:** four restarted servers with 16,000 ranges of long keys needed 58 to 68 s to open them, and the coordinator sent over 6 GB for 128 MB of records. With 8,000 ranges, they needed 10 s.
- **Cause:** while a list omits records, its tag includes each range's open state, and a commit opens only about 24 such ranges.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: change the tag only when most of the sent records have opened, or send each record once.
- **Test:** `AssignmentListsTest.eachRecordIsSentAtMostAFewTimes`, an expected failure. `tagFollowsEachOpenUntilTheListHasAllRecords` asserts the present rule.
