# With TLS, one server's wrong clock made its ranges unwritable

**Found by:** a model-run test of clients and connectors, which set the clock of a server or a client back two days.

**Symptom:** New clients' writes to that server timed out, and nothing failed over.

**Cause:** That of [the leader's clock](tls-leader-clock-locks-out-servers.md). A running client also took one server's refusal of a map request for the
whole cluster's, and failed its waiting calls.

**Fix:** A certificate's start is no longer enforced. `Locator` asks the other live servers, up to 16, before it reports a refusal.

**Test:** `CertificateStartTest`, `RefusingServerTest`.
