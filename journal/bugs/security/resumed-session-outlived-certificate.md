# A resumed TLS session outlived its certificate

- **Found by:** a model-run test of the TLS changes. Release 0.3.0 has the bug too.
- **Symptom:** an HTTPS caller that resumed a session read `/metrics` after its certificate had expired. After its intermediate certificate had expired, an admin also read `/status.json`, and rows through a gateway.
- **Cause:** a resumed handshake skips the trust manager. Only the status page, the gateway and the RPC ports checked the validity again, and only that of the first certificate. Turning off the JDK's stateless tickets had merely made it resume from its cache.
- **Fix:** the JDK's contexts, which serve the HTTP and ZooKeeper ports, issue no ticket. The JDK omits it if the session timeout is above seven days. A gateway's BoringSSL now issues none either, by the same system property as a node's.
- **Cost:** a caller that used to resume makes a full handshake for each connection, whose chain is cached.
- **Test:** `SessionResumptionTest`, and `test_gateway_issues_no_session_ticket` in `test_tls.py`.
- **Remaining:** where BoringSSL does not load, the JDK's engine may still resume a session on an RPC or gRPC port, which then checks only the first certificate. We did not test that.
