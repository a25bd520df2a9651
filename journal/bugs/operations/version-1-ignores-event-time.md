# An unfinalized cluster of 0.2.0 took a key with another event time for a duplicate

**Found by** a model-run test of the operator's tools, on real processes.

**How it shows.** A keyed increment is repeated with another event time, and succeeds without effect instead of failing with `KEY_CONFLICT`.

**Cause.** The stored event time needs cluster version 2. Release 0.2.0 would take the longer name of the key's cell for a conflict after a rollback.

**Fix.** At cluster version 1, the longer name is in an empty second cell. Releases 0.2.0 and 0.3.0 read only the first. A past event time cannot be the cell's timestamp, because that starts the retention.

**Cost.** 22 to 30 bytes for each key with an event time, until the finalization. Two kinds of key still match any event time: those that an earlier release stored or hashed, and those whose result has 256 KiB or more.
An earlier release's purge would replace such a large key's fingerprint with its second cell.

**Test.** `Version1EventTimeScenarioTest` and `StoredEventTimeTest`.
