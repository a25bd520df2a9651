# A merge expires an unread cursor from `EARLIEST`

- **Found by** a model-run test of change streams.
- **Symptom:** the cursor gets `CURSOR_EXPIRED`, although no later change was dropped.
- **Cause:** for a range without retained changes, the cursor starts at its old floor, and the merged range gets the higher floor of its halves.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: start such a cursor at the range's current position.
- **Test:** `StreamIsolationScenarioTest.mergeKeepsAnUnreadCursorFromEarliest`, an expected failure.
