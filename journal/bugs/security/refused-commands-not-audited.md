# After 128 refusals on a connection, refused commands left no audit line

- **Found by** a model-run test of the operator's tools.
- **Symptom:** 905 commands of a certificate without role `admin` had 130 audit lines. Its last five attempts to finalize an upgrade had none.
- **Cause:** to protect the disk, `AuditLog` sampled a connection's refusals above 128.
- **Fix:** every refusal is logged. Above 128, the node closes the connection once it has sent the earlier answers, so the lines per handshake stay bounded.
- **Cost:** that caller reconnects, and repeats its unanswered calls.
- **Test:** `SecuredClusterTest.logHasEveryRefusedCommandOfOneClient` and `RefusalLimitTest`.
