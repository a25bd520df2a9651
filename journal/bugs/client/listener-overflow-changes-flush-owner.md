# A stack overflow in the listener hid a thread's failures from its flush

- **Found by** a model-run test of the client and its transport, from the code.
- **Symptom:** a listener repeated each refused write until the stack overflowed. The thread's next `flush` then omitted its earlier failures.
- **Cause:** the logging of the error overflowed too, and skipped the decrement of the listener depth. The thread counted as a listener from then on.
- **Fix:** the decrement is in a `finally` block. That alone failed: logging at the end of the stack left a class of the JDK uninitialized for good. So only the outermost call logs an overflow. The recursion remains, because a queue of the calls would turn it into an endless loop.
- **Cost:** none.
- **Test:** `ListenerFlushTest.flushThrowsAFailureAfterItsListenerHasExhaustedTheStack`.
