# 64 connections that send nothing block `/health`

- **Found by** a model-run test of the documented faults.
- **Symptom:** 144 of 145 requests to a healthy server failed at once. `/ready` and `/metrics` share the port.
- **Cause:** at its limit, the JDK's HTTP server closes the newest connection. One that has sent no request stays for 10 s.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: serve these paths with Netty, and close the oldest connection without a request. A higher limit would only move the threshold.
- **Test:** `MonitoringEndpointTest.silentConnectionsDoNotBlockHealth`, an expected failure.
