# Servers that failed in turn blocked writes to healthy ranges

- **Found by** a model-run review of the journal, and reproduced in the simulator.
- **Symptom:** after five servers had paused one after another, `write` to the sixth blocked until their rows timed out.
- **Cause:** rows with an unanswered attempt cannot fail as `NOT_APPLIED`, and filled the [extended buffer](../../design/client/client-outages.md).
- **Fix:** the capacity always includes all stalled rows. Above one buffer of them, other ranges get half of what remains of two buffers, and at least one row for each blocking writer.
  Failing those rows early as `UNKNOWN` was rejected, because they could then apply long after their error.
- **Cost:** the buffer can reach twice `bufferBytes` instead of 1.5 times. Beyond that, each further failure can add one row for each writing thread.
- **Test:** `BackpressureTest.serversThatFailInTurnDoNotBlockWritesToAHealthyServer`.
