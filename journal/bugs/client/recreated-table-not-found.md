# A write to a re-created table failed with TABLE_NOT_FOUND

- **Found by** model-run tests of the client and history areas, which reset a connection or paused the former owner after a drop and a creation or restore.
- **Symptom:** the write was `UNKNOWN`, and `resolve` could not decide it.
- **Cause:** the client could not tell whether its unanswered attempt preceded the drop. Always repeating it would count twice if a restored snapshot holds it.
- **Fix:** map responses say how long the server has known each table, on its monotonic clock. A creation waits until earlier drops are enforced, so a write
  that is younger than the table goes to it, or resolves as `NOT_APPLIED` if it has timed out.
- **Cost:** `GetMapResponse` has a new field. The age is a lower bound, so the outcome stays `UNKNOWN` if the answering servers learned of the table or
  restarted after the write began, or if the write followed the creation by less than the response's delay. It also does if the write times out during the
  client's lookup of the new routes.
- **Rejected:** a creation time in the metadata would survive a restart, but comparing it with the write's start needs wall clocks, so a clock error could
  count twice in a restored table. Repeating the write in a table that was created empty could apply it on both sides of the drop.
- **Test:** `RecreatedTableScenarioTest`. Its `writeAfterTheCreationIsSavedAfterAllServersRestart` is expected to fail.
