# accept-loss directly after declare-lost found nothing to accept

**Found by** a model-run attempt to break the fixes of the operator's commands, on real processes.

**How it showed.** `accept-loss --yes` printed "no data is known to be lost", and ranges stayed blocked until it was repeated.

**Cause.** The coordinator ignores a recovery's report that precedes a declaration, and the next attempt had not failed yet.

**Fix.** The command waits while a log has only such reports. Their server replaces or removes them, or they expire after four RPC timeouts.
A recovery that has not failed once is still in no report.

**Test.** `ReplicaEvidenceScenarioTest.reportImmediatelyAfterTheDeclarationIncludesItsLog`.
