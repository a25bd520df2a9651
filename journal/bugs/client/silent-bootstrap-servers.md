# A client never tried its one live bootstrap server

**Found by:** A model-run test of the client area, with five silent bootstrap servers of six.

**Symptom:** About one new client in eight timed out while locating the table.

**Cause:** The timeout doubled from one server to the next, and a failed server was eligible again after 10 s.

**Fix:** Servers whose map request has not failed since the last map come first. While a bootstrap server is untried, the silence of another adds neither a backoff nor a
longer timeout. After a silent one, `BootstrapProber` probes all others concurrently, so that further silent ones are skipped.
Cost: one short connection to each, and if every listed server needs over 1.5 s for its first byte, the timeout grows only after all have failed once.

**Test:** `LivenessTest.oneLiveBootstrapServerAmongSilentOnesSuffices` and `oneLiveBootstrapServerAmongFortySuffices`.
