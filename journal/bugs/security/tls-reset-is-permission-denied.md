# With TLS, a reset before the handshake gave PERMISSION_DENIED

**Found by** a model-run test of the core.

**How it showed.** Behind a proxy that accepted and reset connections, gets failed at once although their certificate was valid.

**Cause.** Netty wraps the failed write of the ClientHello in an `SSLException`, which the client took for a refusal.

**Fix.** An `SSLException` that another I/O failure caused counts as an interrupted handshake, which is retried.

**Test.** `NetworkErrorsTest`.
