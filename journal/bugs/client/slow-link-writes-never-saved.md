# On a slow uplink, a batch was sent three times and never saved

**Found by:** A model-run test of the client area, which wrote 4 MB over 2 Mbit/s.

**Symptom:** None of 4,000 rows was saved in 30 s, although the link needs 18 s.

**Cause:** Three timeouts closed the connection during the transfer: of the keep-alive behind the request, of a map request behind it, and of the request itself after a
third of `deliveryTimeout`.

**Fix:** A server sends a keep-alive every 100 ms while a request arrives. The timeout of a map request or probe leaves a connection with keep-alives open. With over 16
KiB pending for a responsive server, a request has the whole `deliveryTimeout`. Cost: such a request is not repeated if its server answers keep-alives but never replies.
The bytes in flight to a server are limited to what it has answered in the last quarter of `deliveryTimeout`, or 512 KiB if that is more. A load therefore needs up to four
round trips to reach its full request size. Rows still time out if the link cannot deliver 512 KiB for each server within `deliveryTimeout`.

**Test:** `SlowLinkTest.requestThatTheServerIsStillReadingIsNotRepeated` and `PartialFrameTest.clientPortSendsKeepAlivesWhileARequestArrives`.
`SlowLinkTest.firstRowOfABacklogThatExceedsTheDeliveryTimeoutIsSaved` tests the limit.
