package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.Writes;

/**
 * Every saved put is present with exactly its cells, and no put that was not applied is present.
 */
final class PutCheck implements TableCheck {
  private final History history;
  private final Findings findings;
  private final RowContents contents;
  private final WriteIdSet storedPuts;

  PutCheck(Workload workload, History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    contents = new RowContents(workload);
    storedPuts = new WriteIdSet(workload.traffic().clientCount());
  }

  @Override
  public boolean isValidRowId(long writeId) {
    return history.getOutcome(writeId) != Outcome.NOT_APPLIED;
  }

  @Override
  public void visitRow(long writeId, BackendClient.StoredRow row) {
    storedPuts.add(writeId);
    if (!contents.matchesPut(row, writeId)) {
      findings.reportWrong("put " + Writes.formatWriteId(writeId) + " has different cells");
    }
  }

  @Override
  public void visitWrite(long rowId, long writeId, Outcome outcome) {
    findings.putCount.increment();
    if (outcome == Outcome.SAVED && !storedPuts.contains(writeId)) {
      findings.reportWrong("saved put " + Writes.formatWriteId(writeId) + " is missing");
    }
  }
}
