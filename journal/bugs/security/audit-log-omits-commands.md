# The audit log omitted refused commands, several failed ones, and table flush

- **Found by** a model-run test of the files area, which searched all logs for the caller of each command.
- **Symptom:** no log named the caller of a command that was refused for its role, of one for an absent table or snapshot, or of `table flush`.
- **Cause:** only the active coordinator logged, and these commands ended at a server or, after a lookup, in the client. `log-level=warn` also disabled the log.
- **Fix:** every node logs role refusals, servers log flushes and backup transfers, and coordinators log changes to an election. The client reports a failed command
  with the new `AdminRequest.report_failure`. The audit logger's level is always `info`.
- **Cost:** such a failure takes one more round trip, and up to 3 s more without a coordinator; a failed backup job waits for one more call.
  After 128 refusals on a connection, only a sample is logged.
- **Test:** `SecuredClusterTest.logNamesTheCallerOfCommandsThatTheCoordinatorDoesNotRun`.
