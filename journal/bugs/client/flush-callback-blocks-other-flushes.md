# With a failure listener, a blocked `flushAsync` callback blocked other flushes

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** `flush()` never returned while a callback of `flushAsync` waited for a monitor that the flushing thread held.
- **Cause:** a regression from the listener's separate queue. All flushes wait for one future of the listener's calls, and one thread ran its dependents in
  sequence, users' callbacks included. No other worker could take them over.
- **Fix:** that future only queues one completion per asynchronous flush on the main dispatcher. This needs no event loop, which a `close` may have stopped.
- **Cost:** one more thread switch for an asynchronous flush that waits for the listener.
- **Limit:** once the event loop has stopped, no stall check replaces a worker that a callback blocks.
- **Test:** `BlockingCallbackTest.blockedFlushCallbackDelaysNoOtherFlushThatAwaitsTheListener`.
