# A scan on a slow link failed if small ranges came first

- **Found by** a model-run test of clients and connectors, which scanned five empty ranges and then 5 MB at 1 Mbit/s.
- **Symptom:** a timeout without a row.
- **Cause:** `PageSizer` doubled the limit after every fast page, even an empty one, and never lowered it.
- **Fix:** only a page above half of its limit raises it. A page that takes over half of `deliveryTimeout` halves it, and a timeout resets it to 8 KiB.
- **Test:** `RowshardClientTest.onlyFullPagesRaiseTheByteLimitOfAScan`, `SlowLinkTest.pagesShrinkAfterASlowPageAndAfterATimeout`.
