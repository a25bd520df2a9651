# `rowshard-node start` never returned with `log-level=warn`

**Found by** a model-run test of the command line and its files.

**How it showed.** The node ran, and the script polled forever.

**Cause.** It waits for a line of level info.

**Fix.** `NodeLauncher` logs at every level.

**Test.** `NodeMonitoringTest.startLineThatTheNodeScriptAwaitsIsLoggedAtEveryLevel`.
