# A rebalance reorders the records of a renamed topic

**Found by:** A model-run test of the connectors.

**Symptom:** With `RegexRouter`, 500 rows kept their sixth version of seven.

**Cause:** At a revocation, Connect removes the records of a refused batch by their transformed topic, so it kept them. The task wrote them before the earlier records that it read again.

**Fix:** The task refuses no batch.

**Cost:** None.

**Tests:** `WorkerSimulationTest`, whose odd seeds rename the topic.
