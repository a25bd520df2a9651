# `LOST_LOG_SEGMENT` failed if its loss preceded the log's first commit mark

- **Found by** a model-run pass of all fault scenarios, with seed 4.
- **Symptom:** `list-losses` gave the window the start "(any time)", and the scenario requires a time.
- **Cause:** the scenario lost a write within seconds of the cluster's start. A log that opens before the cluster time is known has no mark until its next manifest, so the report was wide but right.
- **Fix:** the scenario waits for a mark before the loss. Its check is unchanged, and the manual names the case.
- **Test:** the scenario itself.
