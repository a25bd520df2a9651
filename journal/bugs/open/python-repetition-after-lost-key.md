# A Python writer repeats an unknown write after its table has lost the key

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** An increment took effect and ended `UNKNOWN`. The writer's next put of that row applied it again if the table had been created anew, or if its key had expired and the retention was then raised.

**Cause:** The gateway compares the repetition's age with the present retention of the table that now has that name.

**Open:** No fix was built. `keys_expired_before_millis` is a time of the cluster, which the gateway cannot relate to an age without trusting its wall clock, so the servers would need the age. Using up the key instead would make ordinary replays fail with `KEY_CONFLICT`.

**Test:** Expected to fail: `test_unknown_write_is_not_repeated_after_its_key_is_lost[0.4.0]`, whose fake gateway must follow a fix in the protocol.
