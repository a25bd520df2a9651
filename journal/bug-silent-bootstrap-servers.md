# A client never tried its one live bootstrap server

**Found by:** A model-run test of the client area, with five silent bootstrap servers of six.

**Symptom:** About one new client in eight timed out while locating the table.

**Cause:** The timeout doubled from one server to the next, and a failed server was eligible again after 10 s.

**Fix:** Servers whose map request has not failed since the last map come first. While a bootstrap server is untried, the silence of another adds neither a backoff nor a
longer timeout. Each silent server still costs 1.5 s, so 20 can use up the default `deliveryTimeout`. Cost: if every listed server needs over 1.5 s for its first byte,
the timeout grows only after all were tried.

**Test:** `LivenessTest.oneLiveBootstrapServerAmongSilentOnesSuffices`. The remainder is `oneLiveBootstrapServerAmongFortySuffices`, expected to fail.
