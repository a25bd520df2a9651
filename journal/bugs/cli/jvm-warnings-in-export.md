# The JVM's warnings became part of an export

- **Found by** a model-run test of clients and connectors, as a lead.
- **Symptom:** a warning of the JVM appeared among the records of `export TABLE -`, or before the JSON of `--json`.
- **Cause:** the JVM logs to standard output by default.
- **Fix:** `bin/rowshard` directs the log and the diagnostic output of a command's JVM to standard error.
- **Test:** `LauncherCacheTest.logLinesOfTheJvmStayOutOfACommandsOutput`.
