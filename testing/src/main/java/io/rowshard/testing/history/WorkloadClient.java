package io.rowshard.testing.history;

import static io.rowshard.testing.history.ExpectedFailures.unwrapError;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ReadOperation.ReturnedRow;
import io.rowshard.testing.history.Workload.ReadRequest;
import io.rowshard.testing.history.Workload.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Issues a workload's requests through one client session and records them. Never blocks unless the
 * store does. One thread at a time may issue requests, which defines the session's write order; the
 * store may complete them on any thread.
 *
 * <p>A run calls {@link #issueRequest} repeatedly, heals all faults, waits until {@link
 * #getPendingCount} is zero, repeats {@link #resolveUnknownWrites} on each client and {@link
 * #readAllRows} on one until they succeed, and then calls {@link HistoryRecorder#checkHistory}.
 */
public final class WorkloadClient {
  private static final int MAX_CONCURRENT_RESOLVES = 200;
  private static final int ROWS_PER_FINAL_SCAN = 1_000;

  private record UnknownWrite(WriteOperation operation, WriteException failure) {}

  private final AsyncStore store;
  private final Workload workload;
  private final HistoryRecorder recorder;
  private final RowCodec codec;
  private final Session session;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Queue<UnknownWrite> unknownWrites = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  /**
   * Starts a session in {@code recorder}.
   *
   * @param schedulingMargin how long after the client's {@code deliveryTimeout} an outcome may be
   *     recorded
   */
  public WorkloadClient(
      AsyncStore store,
      Workload workload,
      HistoryRecorder recorder,
      Duration deliveryTimeout,
      Duration schedulingMargin) {
    this.store = store;
    this.workload = workload;
    this.recorder = recorder;
    this.codec = new RowCodec(workload.getConfig());
    this.session = recorder.openSession(deliveryTimeout, schedulingMargin);
  }

  /** Issues the workload's next request. The future completes once any outcome is recorded. */
  public CompletableFuture<?> issueRequest() {
    return issueRequest(workload.generateRequest());
  }

  private CompletableFuture<?> issueRequest(Workload.Request request) {
    return request instanceof WriteRequest write
        ? issueWrite(write.write())
        : issueRead((ReadRequest) request);
  }

  /** Like {@link #issueRequest()}, but never an increment or an append. */
  public CompletableFuture<?> issueBlindRequest() {
    return issueRequest(workload.generateBlindRequest());
  }

  /** Like {@link #issueRequest()}, but always a get or a scan. */
  public CompletableFuture<?> issueReadRequest() {
    return issueRead(workload.generateRead());
  }

  /** Returns how many writes, reads and resolves have no outcome yet. */
  public int getPendingCount() {
    return pendingCount.get();
  }

  /**
   * Records that the client died or will be closed early: its pending writes count as {@code
   * UNKNOWN}. Other clients, such as its replacement, go on to replay its idempotency keys.
   */
  public void recordCrash() {
    recordClose();
    recorder.recordCrash(session);
  }

  /** Records that the client will be closed, so that calls may fail with {@code CLIENT_CLOSED}. */
  public void recordClose() {
    isClosed = true;
  }

  /**
   * Records that the client itself is paused for {@code duration}, which may delay its outcomes.
   */
  public void recordPause(Duration duration) {
    recorder.extendOutcomeTimeout(session, duration);
  }

  /**
   * Resolves the increments and appends that are still {@code UNKNOWN}, a bounded number per call
   * so that the resolves do not overload a recovering cluster. May run during faults.
   *
   * @return whether all of them are resolved now
   */
  public CompletableFuture<Boolean> resolveUnknownWrites() {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    int unknownCount = unknownWrites.size();
    for (int i = 0; i < Math.min(unknownCount, MAX_CONCURRENT_RESOLVES); i++) {
      results.add(resolveWrite(unknownWrites.remove()));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                results.size() == unknownCount
                    && results.stream().allMatch(CompletableFuture::join));
  }

  /**
   * Scans every table completely, so that any lost write becomes a violation.
   *
   * @return whether all scans succeeded
   */
  public CompletableFuture<Boolean> readAllRows() {
    int tableCount = workload.getConfig().tables().size();
    int sliceCount = workload.getRowCount() / tableCount / ROWS_PER_FINAL_SCAN + 1;
    long stride = Long.divideUnsigned(-1L, sliceCount);
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (int table = 0; table < tableCount; table++) {
      for (int slice = 0; slice < sliceCount; slice++) {
        long lastKey = slice == sliceCount - 1 ? -1L : stride * (slice + 1) - 1;
        ReadRequest request =
            new ReadRequest(
                new RowId(table, stride * slice), new RowId(table, lastKey), Integer.MAX_VALUE);
        result =
            result.thenCompose(
                succeeded ->
                    succeeded ? issueRead(request) : CompletableFuture.completedFuture(false));
      }
    }
    return result;
  }

  private CompletableFuture<Boolean> issueWrite(RowWrite write) {
    WriteOperation operation = recorder.startWrite(session, write);
    CompletableFuture<WriteResult> call = store.write(codec.encodeWrite(write));
    recorder.recordReturn(operation);
    return trackCall(
        operation, call.handle((result, error) -> recordWriteOutcome(operation, result, error)));
  }

  private boolean recordWriteOutcome(
      WriteOperation operation, WriteResult result, @Nullable Throwable error) {
    if (error == null) {
      recorder.endWrite(operation, WriteStatus.SAVED, codec.decodeResult(operation.write, result));
      return true;
    }
    if (!(unwrapError(error) instanceof WriteException failure)
        || failure.getStatus() == WriteStatus.SAVED) {
      recorder.endWrite(operation, WriteStatus.UNKNOWN, null);
      throw new IllegalStateException(
          "expected a WriteException with NOT_APPLIED or UNKNOWN", error);
    }
    recorder.endWrite(operation, failure.getStatus(), null);
    checkFailure(operation, failure);
    RowKind kind = operation.write.row().getKind();
    if (failure.getStatus() == WriteStatus.UNKNOWN
        && (kind == RowKind.COUNTER || kind == RowKind.LIST)) {
      unknownWrites.add(new UnknownWrite(operation, failure));
    }
    return false;
  }

  private CompletableFuture<Boolean> resolveWrite(UnknownWrite write) {
    return trackCall(
            write.operation(),
            recorder
                .timeCall(write.operation(), () -> store.resolve(write.failure()))
                .thenApply(
                    status -> {
                      recorder.recordResolve(write.operation(), status);
                      return status != WriteStatus.UNKNOWN;
                    }))
        .thenApply(
            resolved -> {
              if (!resolved) {
                unknownWrites.add(write);
              }
              return resolved;
            });
  }

  private CompletableFuture<Boolean> issueRead(ReadRequest request) {
    RowId firstRow = request.firstRow();
    ReadOperation operation =
        recorder.startRead(session, firstRow, request.lastRow(), request.rowLimit());
    String table = workload.getConfig().tables().get(firstRow.tableIndex());
    long lastKey = request.lastRow().key();
    byte[] startKey = firstRow.key() == 0 ? new byte[0] : firstRow.toBytes();
    byte[] endKey = lastKey == -1L ? new byte[0] : Longs.toByteArray(lastKey + 1);
    CompletableFuture<List<Row>> rows =
        operation.isGet()
            ? recorder
                .timeCall(operation, () -> store.get(table, firstRow.toBytes()))
                .thenApply(row -> row.stream().toList())
            : scanPages(operation, table, startKey, endKey, request.rowLimit(), new ArrayList<>());
    return trackCall(
        operation,
        rows.thenApply(
            returned -> {
              recorder.endRead(operation, decodeRows(firstRow.tableIndex(), returned));
              return true;
            }));
  }

  private CompletableFuture<List<Row>> scanPages(
      ReadOperation operation,
      String table,
      byte[] startKey,
      byte[] endKey,
      int rowLimit,
      List<Row> rows) {
    return recorder
        .timeCall(operation, () -> store.scanPage(table, startKey, endKey, rowLimit - rows.size()))
        .thenCompose(
            page -> {
              rows.addAll(page.rows());
              byte[] nextStartKey = page.nextStartKey();
              return nextStartKey == null || rows.size() >= rowLimit
                  ? CompletableFuture.completedFuture(rows)
                  : scanPages(operation, table, nextStartKey, endKey, rowLimit, rows);
            });
  }

  private List<ReturnedRow> decodeRows(int tableIndex, List<Row> rows) {
    List<ReturnedRow> decoded = new ArrayList<>(rows.size());
    for (Row row : rows) {
      byte[] key = row.getKey();
      if (key.length == Long.BYTES) {
        RowId id = new RowId(tableIndex, Longs.fromByteArray(key));
        decoded.add(new ReturnedRow(id, codec.decodeRow(id, row)));
      } else {
        String description = "row key " + HexFormat.of().formatHex(key) + " was never written";
        recorder.recordViolation(new Violation(Violation.Kind.CORRUPT_ROW, description));
      }
    }
    return decoded;
  }

  /**
   * Counts {@code call} as pending, and turns any failure but a documented one into a violation.
   */
  private CompletableFuture<Boolean> trackCall(
      Operation operation, CompletableFuture<Boolean> call) {
    pendingCount.incrementAndGet();
    return call.handle(
        (succeeded, error) -> {
          if (error != null) {
            checkFailure(operation, error);
          }
          pendingCount.decrementAndGet();
          return error == null && succeeded;
        });
  }

  private void checkFailure(Operation operation, Throwable error) {
    if (!ExpectedFailures.isExpected(error, isClosed)) {
      recorder.recordInvalidOutcome(
          operation, "failed with " + Throwables.getStackTraceAsString(error));
    }
  }
}
