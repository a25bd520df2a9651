# A scanner failed permanently after an outage during which it was idle

- **Found by** a model-run test of clients and connectors, which processed one row throughout an outage of 35 s.
- **Symptom:** each later `next` threw a timeout at once, on a healthy cluster.
- **Cause:** `PagedScanner` kept its failed prefetch.
- **Fix:** a page that has timed out is requested again, until `deliveryTimeout` after the caller began to wait. The scanner also keeps its position if the request itself
  throws an `OutOfMemoryError`, after which it used to report its end.
- **Test:** `RowshardClientTest.scannerContinuesAfterItsPrefetchHasTimedOut`.
