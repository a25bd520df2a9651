# Idle connections blocked `/health`

**Found by** a model-run test of the command line and its files.

**How it showed.** After 64 keep-alive connections, a healthy node closed every new one for 35 s.

**Cause.** The JDK's limit on idle connections, 200, exceeded our limit on all connections.

**Fix.** At most 16 stay open while idle. Connections that never send a request can still take all 64 for 10 s.

**Test.** `NodeMonitoringTest.idleConnectionsDoNotBlockHealthChecks`.
