# A flush waited for a pending resolve

- **Found by** a model-run check of the promises.
- **Symptom:** `client.flush()` of saved writes took 30 s while `resolve` waited for an unreachable range. The acknowledgements of outcomes waited too.
- **Cause:** a resolve is an entry of the write sequence, and a flush waited for the oldest entry of any kind.
- **Fix:** the tracker also knows its oldest mutation. Only `close` still waits for resolves, because no later call could get their answers.
- **Cost:** two comparisons per write on the I/O thread.
- **Test:** `FlushWaitTest.flushAndAcknowledgementsWaitForNoResolve`, `RepetitionModelTest`.
