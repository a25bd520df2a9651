# A pending retry counts twice if the key retention is shortened below its age

- **Found by** a model's review of the limit on keyed copies, and shown in the simulator.
- **Symptom:** the copy of an `UNKNOWN` keyed increment without an event time passes its check, and is delayed. The retention is shortened meanwhile, and the copy counts again. The gateway's retries have the same check.
- **Cause:** the client checks the retention when it routes the write, and the server does not know the first attempt's age.
- **Open:** no fix was built. The write would have to carry that age, which changes the protocol.
- **Test:** `KeyedCopyScenarioTest.pendingCopyCountsOnceIfTheRetentionIsShortened` is expected to fail.
