# On a slow link, a scan failed after 4 MB

**Found by:** A model-run test of the client area, with a downlink of 2.4 Mbit/s.

**Symptom:** Every attempt at the first page of 4 MiB timed out.

**Cause:** Only complete frames counted as progress, so the client closed the connection during the transfer. Pages doubled regardless of their duration.

**Fix:** Each part of a response counts as progress (`Connection.Handler.onPartialFrame`). A page that took over a quarter of `deliveryTimeout` does not double the next.

**Test:** `SlowLinkTest.pageThatIsStillArrivingIsNotRequestedAgain`, `pagesGrowOnlyWhileTheyFitTheDeliveryTimeout` and
`PartialFrameTest.callerLearnsOfAnIncompleteResponse`.
