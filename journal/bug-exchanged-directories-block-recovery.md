# A server accepts another server's data directory

**Found by** a model-run test of the operator's tools, which started six servers on each other's directories.

**Symptom.** Their ranges stayed unavailable, also after each server had its own directory again.

**Cause.** `identity` names only the cluster, so the servers start. Their new logs write segments to the wrong directories, where recovery does not find them afterwards.

**No data is lost without an operator's `accept-loss`.** Garbage is decided by file ID, whoever holds the file. Each shard has its own ID, and a segment's replica is valid on any of its holders.
A wrong directory thus acts like an empty one, and has the same remedy: copy the missing files from the directory on which the server ran.

**Open.** A refusal needs the server's address in the directory. The manual lets an operator copy `identity` between servers, and reuse a directory under a new address after `decommission`,
so a stored address would refuse documented procedures. No fix was attempted.

**Tests.** `ExchangedDirectoryScenarioTest.exchangeLosesNoSavedWrite`. Expected to fail: `rangesRecoverAfterTheExchangeIsUndone`.
