# A purge drops the changes of an active reader

- **Found by** a model-run test of change streams.
- **Symptom:** a reader that needs 20 s gets `CURSOR_EXPIRED` after 8 to 11 s, although a purge should wait a minute.
- **Cause:** each range counts a reader as absent 5 s after its own last read, and a full response never reaches the later spans of its request.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: record a read for every span that a request names.
- **Test:** `StreamIsolationScenarioTest.purgeWaitsForAReaderThatNeedsSeveralResponses`, an expected failure.
