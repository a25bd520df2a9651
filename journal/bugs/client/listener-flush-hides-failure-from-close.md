# A listener's flush of a writer hid its failure from the client's close

- **Found by** a model-run test of the client and its transport.
- **Symptom:** `client.close()` returned normally, although an increment had failed and only the listener had seen that. A listener's `close` and `dismissFailures` had the same effect.
- **Cause:** any thrown report acknowledged a group of failures.
- **Fix:** a batch records the listener depth of its writes, and a flush at a greater depth neither acknowledges it nor counts as its report. A listener's flush that changed nothing was rejected, because it would throw the failure of the listener's own dead letter at every later call.
- **Cost:** each write reads one counter, and looks up its thread's state only while a listener runs.
- **Test:** `ListenerFlushTest`.
