# A Python writer's own repetition counted twice through a gateway of 0.3.0

**Found by:** A model-run test of the gateway's fixes, on real processes.

**Symptom:** An increment of 7 took effect and ended `UNKNOWN`. After the table's key retention, the writer's put of another column raised the counter to 14.

**Cause:** The writer repeats an unknown write before its row's next write, and relies on the gateway to refuse an old repetition. A gateway of 0.3.0 gets no age.

**Fix:** The writer sends such a gateway no repetition of its own.

**Cost:** Until the gateways are upgraded, an unknown write can still take effect after later writes, as in 0.3.0.

**Test:** `test_unknown_write_is_not_repeated_after_its_key_is_lost[0.3.0]`.
