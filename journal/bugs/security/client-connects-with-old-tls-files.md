# A client connected with its old TLS files

**Found by:** A model-run test of the files area, which replaced the authority under a running client.

**Symptom:** The next connection failed a read with `PERMISSION_DENIED`.

**Cause:** `NettyNetwork.connect` started the reload on another thread, and the handshake with the old files.

**Fix:** New connections wait for a running reload, at most 2 s so that a hung file system does not block them. A node's periodic reload now counts, so its connections
rarely start one.

**Test:** `CertificateReloadTest`.
