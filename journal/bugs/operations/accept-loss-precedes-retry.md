# accept-loss directly after declare-lost found nothing to accept

**Found by** a model-run attempt to break the fixes of the operator's commands, on real processes.

**How it showed.** `accept-loss --yes` printed "no data is known to be lost", and ranges stayed blocked until it was repeated.

**Cause.** The coordinator ignores a recovery's report that precedes a declaration, and the next attempt had not failed yet.

**Fix.** The command waits while a log has only such reports. Their server replaces or removes them, or they expire after four RPC timeouts.

A later model-run test of the same area saw the message again: a recovery that has not failed once is in no report. An empty report now also waits while such a log has a segment
with a lost replica and no verified one. A report with ranges does not wait, because the undecided log's ranges may be unable to open until that loss is accepted.
If the recovery fails later, `status` asks for another acceptance.

A report of a lost run thus looked complete although it omitted a lost log, as a model-run test found by reading and the simulator reproduced. It now counts such logs in the new stored field
`LossReport.undecided_log_count`, and the command says that more may be lost. An empty report also names the undetected loss of `declare-lost`, which a tester had missed after declaring all holders lost.

**Cost.** If those ranges cannot open for another reason, such as a full cluster, the command times out and names the log.
A model-run test of this fix met that timeout with two replacement servers, and its message omitted the cause. The wait stays, because the recovery may still fail,
but the message now asks for servers. A last attempt at a dead server also replaced the message with "Connection refused", so the client now keeps the earlier reply.

**Test.** `ReplicaEvidenceScenarioTest.reportImmediatelyAfterTheDeclarationIncludesItsLog`, `reportIncludesALogWhoseRecoveryHasNotFailedYet`, `reportIncludesALogWhoseFenceIsRunning`,
`reportThatAwaitsARecoveryNamesTheMissingMachines` and `reportOfALostRunCountsTheLogWhoseRecoveryIsUndecided`.
