# A server accepted another server's data directory

**Found by** a model-run test of the operator's tools, which started six servers on each other's directories.

**Symptom.** Their ranges stayed unavailable, also after each server had its own directory again. An operator's `accept-loss` would then have discarded saved writes.

**Cause.** `identity` names only the cluster, so the servers started. Their new logs wrote segments to the wrong directories, where recovery did not find them afterwards.

**Options.**

- The server's address or ID in `identity`. The manual lets an operator copy that file between servers, which would then be refused.
- A local comparison of a stored address. It would refuse the documented reuse of a directory under a new address after `decommission`, of which only the coordinator knows.
- Chosen: an empty file `owner-ID`, whose ID the registration carries. Its creation is atomic, and the coordinator decides before it opens a log.

**What remains.** A directory is marked only after finalization, within moments of its first use. Until then a wrong directory acts like an empty one, and has the same remedy: copy the missing files from it.

**Test.** `ExchangedDirectoryScenarioTest`.
