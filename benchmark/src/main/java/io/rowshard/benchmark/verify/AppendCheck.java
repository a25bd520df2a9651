package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Each append row holds every saved suffix exactly once, no suffix that was not applied, and each
 * client's suffixes in the order issued.
 */
final class AppendCheck implements TableCheck {
  private final Workload workload;
  private final History history;
  private final Findings findings;
  private final Writes writes;
  private final RowContents contents;
  private final WriteIdSet storedAppends;

  AppendCheck(Workload workload, History history, Findings findings) {
    this.workload = workload;
    this.history = history;
    this.findings = findings;
    writes = new Writes(workload);
    contents = new RowContents(workload);
    storedAppends = new WriteIdSet(workload.traffic().clientCount());
  }

  @Override
  public boolean isValidRowId(long rowId) {
    return rowId >= 0 && rowId < workload.traffic().appendRowCount();
  }

  @Override
  public void visitRow(long rowId, BackendClient.StoredRow row) {
    int suffixBytes = workload.rows().appendBytes();
    byte[] value = row.getValue(RowContents.APPEND_COLUMN);
    if (value == null || value.length % suffixBytes != 0) {
      findings.reportWrong(
          "append_row=" + rowId + " does not consist of " + suffixBytes + "-byte suffixes");
      return;
    }
    Map<Integer, Long> lastWriteIdByClient = new HashMap<>();
    for (int offset = 0; offset < value.length; offset += suffixBytes) {
      long writeId = ByteBuffer.wrap(value).getLong(offset);
      Long previousId = lastWriteIdByClient.put(Writes.getClientIndex(writeId), writeId);
      if (writes.getKind(writeId) != WriteKind.APPEND
          || writes.getRowId(WriteKind.APPEND, writeId) != rowId
          || !Arrays.equals(
              contents.createSuffix(writeId),
              0,
              suffixBytes,
              value,
              offset,
              offset + suffixBytes)) {
        reportWrong(rowId, writeId, "is corrupt");
      } else if (history.getOutcome(writeId) == Outcome.NOT_APPLIED) {
        reportWrong(rowId, writeId, "is stored but was not applied");
      } else if (!storedAppends.add(writeId)) {
        reportWrong(rowId, writeId, "is stored twice");
      } else if (previousId != null && previousId > writeId) {
        reportWrong(
            rowId, writeId, "is stored after write_index=" + Writes.getWriteIndex(previousId));
      }
    }
  }

  @Override
  public void visitWrite(long rowId, long writeId, Outcome outcome) {
    findings.appendCount.increment();
    if (outcome == Outcome.SAVED && !storedAppends.contains(writeId)) {
      reportWrong(rowId, writeId, "was saved but is missing");
    }
  }

  private void reportWrong(long rowId, long writeId, String problem) {
    findings.reportWrong(
        "append " + Writes.formatWriteId(writeId) + " to append_row=" + rowId + " " + problem);
  }
}
