package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;

/** Scans the tables after a run and compares them with the history of all its clients. */
public final class Verifier {
  private static final int SCAN_THREAD_COUNT = 16;

  private final Workload workload;
  private final BackendClient client;
  private final History history;
  private final Findings findings;
  private final Writes writes;

  public Verifier(Workload workload, BackendClient client, History history, Findings findings) {
    this.workload = workload;
    this.client = client;
    this.history = history;
    this.findings = findings;
    writes = new Writes(workload);
  }

  /** Verifies the share of the key space that corresponds to {@code clientSlice}. */
  public void verifyShare(Slice clientSlice, boolean includePuts) {
    int clientCount = workload.traffic().clientCount();
    Slice positions =
        new Slice(
            RowKeys.getBoundary(clientSlice.start(), clientCount),
            RowKeys.getBoundary(clientSlice.end(), clientCount));
    Map<WriteKind, TableCheck> checks = new EnumMap<>(WriteKind.class);
    checks.put(WriteKind.INCREMENT, new CounterCheck(workload, findings));
    checks.put(WriteKind.APPEND, new AppendCheck(workload, history, findings));
    if (includePuts) {
      checks.put(WriteKind.PUT, new PutCheck(workload, history, findings));
    }
    checks.entrySet().removeIf(entry -> !scanTable(entry.getKey(), positions, entry.getValue()));
    history.forEachWrite(writeId -> replayWrite(writeId, positions, checks));
    checks.values().forEach(TableCheck::finish);
  }

  private void replayWrite(long writeId, Slice positions, Map<WriteKind, TableCheck> checks) {
    WriteKind kind = writes.getKind(writeId);
    TableCheck check = checks.get(kind);
    if (check == null) {
      return;
    }
    long rowId = writes.getRowId(kind, writeId);
    Outcome outcome = history.getOutcome(writeId);
    if (outcome != Outcome.NOT_APPLIED && positions.contains(writes.getPosition(kind, rowId))) {
      if (outcome == Outcome.UNKNOWN) {
        findings.unknownCount.increment();
      }
      check.visitWrite(rowId, writeId, outcome);
    }
  }

  /** Returns whether the scan completed. */
  private boolean scanTable(WriteKind kind, Slice positions, TableCheck check) {
    int partCount = 4 * SCAN_THREAD_COUNT;
    try {
      Threads.runInParallel(
          "verifier",
          SCAN_THREAD_COUNT,
          partCount,
          part -> scanPart(kind, positions.getPart(part, partCount), check));
      return true;
    } catch (RuntimeException e) {
      findings.reportIncomplete(
          "scan of table=" + workload.tables().getName(kind) + " failed: " + e);
      return false;
    }
  }

  private void scanPart(WriteKind kind, Slice positions, TableCheck check) {
    String table = workload.tables().getName(kind);
    byte[] startKey = RowKeys.encodeBoundary(positions.start());
    ScanOrderCheck order = new ScanOrderCheck(startKey, findings);
    client.scan(
        table,
        startKey,
        RowKeys.encodeBoundary(positions.end()),
        Long.MAX_VALUE,
        row -> {
          byte[] key = row.getKey();
          order.checkNext(key);
          if (!RowKeys.belongsToRun(key, workload.runId())) {
            return;
          }
          long rowId = RowKeys.getRowId(key);
          if (check.isValidRowId(rowId)
              && Arrays.equals(key, writes.getKey(kind, rowId))
              && positions.contains(RowKeys.getPosition(key))) {
            check.visitRow(rowId, row);
          } else {
            findings.reportWrong(
                "scan of table="
                    + table
                    + " returned key="
                    + HexFormat.of().formatHex(key)
                    + ", which no applied write created in the scanned interval");
          }
        });
  }
}
