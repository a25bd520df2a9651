# A rebalance under backpressure commits unsaved records

**Found by:** A model-run test of the connectors.

**Symptom:** After a resume and a rebalance during an outage, 62,502 trips were committed and never billed.

**Cause:** The task refused a batch with `RetriableException`. At a revocation Connect discards that batch, but keeps its end offsets, and later offers them for a commit.

**Fix:** The task accepts every batch, and pauses its partitions while its buffer is full. It commits only partitions that it has opened and not closed, because a wakeup during a revocation leaves stale offsets too.

**Cost:** None. The buffer can exceed its limit by one batch, as before.

**Tests:** `WorkerSimulationTest`.
