# A TLS session resumed after the gateway had reloaded its files

**Found by:** A model-run test of the connectors, by reading the code. A test then resumed a session across a reload.

**Symptom:** A caller resumed its session after a reload. By the code, that would also have worked after its authority was removed from `ca.crt`, until a restart.

**Cause:** The gateway kept one TLS context, and a resumed session skips the trust manager.

**Fix:** Each change of the files creates a new context, with new keys for its tickets.

**Cost:** One full handshake for each caller after a reload.

**Test:** `test_no_session_is_resumed_after_a_reload`.
