package io.rowshard.testing.history;

import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ReadOperation.ReturnedRow;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks outcomes and the shape of scans, then each row by itself. Linearizability is a local
 * property, and a scan promises one linearizable read of each row in its range, not a snapshot.
 */
final class HistoryChecker {
  /** Describing a row is slow, and a report prints only its first violations. */
  private static final int MAX_DESCRIBED_ROWS = 10;

  private final List<WriteOperation> writes;
  private final List<ReadOperation> reads;
  private final List<Violation> violations;
  private final ClockErrors clockErrors;
  private final NavigableMap<RowId, RowHistory> rows = new TreeMap<>();

  HistoryChecker(
      List<WriteOperation> writes,
      List<ReadOperation> reads,
      List<Violation> violations,
      ClockErrors clockErrors) {
    this.clockErrors = clockErrors;
    this.writes = writes;
    this.reads = reads;
    this.violations = new ArrayList<>(violations);
  }

  CheckReport check() {
    distributeOperations();
    rows.values().forEach(this::checkRow);
    writes.forEach(this::checkOutcome);
    return new CheckReport(violations, computeStatistics());
  }

  NavigableMap<RowId, RowHistory> getRows() {
    return rows;
  }

  void distributeOperations() {
    for (WriteOperation operation : writes) {
      rows.computeIfAbsent(operation.write.row(), RowHistory::new).addWrite(operation);
    }
    for (ReadOperation operation : reads) {
      try {
        distributeRead(operation);
      } catch (ViolationException e) {
        violations.add(e.getViolation());
      }
    }
  }

  private void checkOutcome(WriteOperation operation) {
    Session session = operation.session;
    if (!operation.hasEnded()) {
      if (!session.crashed) {
        violations.add(
            new Violation(Kind.MISSING_OUTCOME, operation.write.row() + " " + operation));
      }
    } else if (session.computeRunningNanos(operation.startNanos, operation.endNanos)
        > session.outcomeTimeoutNanos) {
      Duration timeout = Duration.ofNanos(session.outcomeTimeoutNanos);
      String description = "%s %s exceeded outcome_timeout=%s";
      violations.add(
          new Violation(
              Kind.LATE_OUTCOME, description.formatted(operation.write.row(), operation, timeout)));
    }
  }

  /** Adds an observation to each row that the read covered, including those that it omitted. */
  private void distributeRead(ReadOperation read) throws ViolationException {
    if (!read.hasEnded()) {
      return;
    }
    checkReadShape(read);
    Map<RowId, RowState> states = new HashMap<>();
    read.rows.forEach(returned -> states.put(returned.row(), returned.state()));
    boolean reachedLimit = read.rows.size() == read.rowLimit;
    RowId lastRow = reachedLimit ? read.rows.get(read.rows.size() - 1).row() : read.lastRow;
    for (RowHistory row : rows.subMap(read.firstRow, true, lastRow, true).values()) {
      row.addRead(read, states.getOrDefault(row.getId(), RowState.ABSENT));
    }
  }

  private void checkReadShape(ReadOperation read) throws ViolationException {
    if (read.rows.size() > read.rowLimit) {
      throw new ViolationException(
          Kind.MALFORMED_SCAN, "%s returned %d rows", read, read.rows.size());
    }
    RowId previous = null;
    for (ReturnedRow returned : read.rows) {
      RowId row = returned.row();
      if (row.compareTo(read.firstRow) < 0 || row.compareTo(read.lastRow) > 0) {
        throw new ViolationException(
            Kind.MALFORMED_SCAN, "%s returned %s, out of bounds", read, row);
      }
      if (previous != null && row.compareTo(previous) <= 0) {
        throw new ViolationException(
            Kind.MALFORMED_SCAN, "%s returned %s after %s", read, row, previous);
      }
      if (!rows.containsKey(row)) {
        throw new ViolationException(
            Kind.CORRUPT_ROW, "%s returned %s, which was never written", read, row);
      }
      previous = row;
    }
  }

  private void checkRow(RowHistory row) {
    try {
      row.checkVisibleWrites();
      if (row.getId().getKind() == RowKind.REGISTER) {
        new RegisterChecker(row).check();
      } else {
        new AccumulatorChecker(row).check();
      }
      row.checkDeadlines(clockErrors);
    } catch (ViolationException e) {
      Violation violation = e.getViolation();
      String operations = violations.size() < MAX_DESCRIBED_ROWS ? row.describeOperations() : "";
      violations.add(
          new Violation(
              violation.kind(), row.getId() + " " + violation.description() + operations));
    }
  }

  private CheckReport.Statistics computeStatistics() {
    long logicalWriteCount = rows.values().stream().mapToLong(row -> row.getWrites().size()).sum();
    long maxLatencyNanos =
        writes.stream()
            .filter(Operation::hasEnded)
            .mapToLong(write -> write.endNanos - write.startNanos)
            .max()
            .orElse(0);
    return new CheckReport.Statistics(
        countMatches(writes, write -> write.status == WriteStatus.SAVED),
        countMatches(writes, write -> write.status == WriteStatus.NOT_APPLIED),
        countMatches(writes, write -> write.status == WriteStatus.UNKNOWN),
        countMatches(writes, write -> write.status != write.resolvedStatus),
        writes.size() - logicalWriteCount,
        rows.values().stream().mapToLong(RowHistory::countUnverifiedWrites).sum(),
        countMatches(reads, read -> read.hasEnded() && read.isGet()),
        countMatches(reads, read -> read.hasEnded() && !read.isGet()),
        countMatches(reads, read -> !read.hasEnded()),
        Duration.ofNanos(maxLatencyNanos));
  }

  private static <T> long countMatches(List<T> operations, Predicate<T> predicate) {
    return operations.stream().filter(predicate).count();
  }
}
