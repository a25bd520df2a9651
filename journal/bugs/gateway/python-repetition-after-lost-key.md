# A Python writer repeats an unknown write after its table has lost the key

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** An increment took effect and ended `UNKNOWN`. The writer's next put of that row applied it again if the table had been created anew, or if its key had expired and the retention was then raised.

**Cause:** The gateway compares the repetition's age with the present retention of the table that now has that name.

**Fix:** `KeyHistory` also bounds the age by the table's `keys_expired_before_millis` and its new `created_millis`. The gateway's client relates both to the cluster time that servers report, so no wall clock matters.
A first attempt that was delayed for over a second now refreshes the map, as a retry does. It had counted twice if the retention was shortened meanwhile.

**Tried:** Using up the key instead would make ordinary replays fail with `KEY_CONFLICT`. The tables' ages in a map's response start anew at each restart of a server, so they would refuse valid retries.

**Cost:** Only tables that are created at cluster version 3 have `created_millis`. A retry is refused if its first attempt precedes its table's restore.

**Tests:** `test_unknown_write_is_not_repeated_after_its_key_is_lost` and `test_attempt_that_is_delayed_beyond_the_key_retention_has_no_effect`, in `test_faults.py`.
