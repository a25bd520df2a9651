package io.rowshard.benchmark.load;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.report.LatencyHistogram;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.verify.AnswerChecker;
import io.rowshard.benchmark.verify.CompletedPut;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Issues and checks the gets and short scans that accompany the writes. Thread-safe. */
final class ReadIssuer implements AutoCloseable {
  private static final int SAVED_PUT_SLOT_BITS = 14;
  private static final double COUNTER_GET_FRACTION = 0.2;
  private static final int SCAN_ROW_LIMIT = 10;

  private final Workload workload;
  private final Recorder recorder;
  private final AnswerChecker checker;
  private final WatchedRanges watchedRanges;
  private final RunClock clock;
  private final Writes writes;
  private final String putTable;
  private final String counterTable;
  private final ExecutorService scanPool = Threads.createPool("scan", 32, 4_096);
  private final AtomicLong pendingCount = new AtomicLong();

  /**
   * Targets for reads. Slots are written and read with the same skew, so the low slots hold puts
   * that are milliseconds old, and the high slots puts that have left the memtable.
   */
  private final AtomicReferenceArray<@Nullable CompletedPut> savedPuts =
      new AtomicReferenceArray<>(1 << SAVED_PUT_SLOT_BITS);

  ReadIssuer(
      Workload workload,
      Recorder recorder,
      AnswerChecker checker,
      WatchedRanges watchedRanges,
      RunClock clock) {
    this.watchedRanges = watchedRanges;
    this.clock = clock;
    this.workload = workload;
    this.recorder = recorder;
    this.checker = checker;
    writes = new Writes(workload);
    putTable = workload.tables().getName(WriteKind.PUT);
    counterTable = workload.tables().getName(WriteKind.INCREMENT);
  }

  /** Offers a saved put as a target for later reads. */
  void offerTarget(CompletedPut put) {
    savedPuts.lazySet(chooseSlot(ThreadLocalRandom.current()), put);
  }

  /** Issues the reads, if any, that follow one write. */
  void issueReads(BackendClient client, SplittableRandom random, long scheduledNanos) {
    if (random.nextDouble() < workload.traffic().getsPerWrite()) {
      CompletedPut put = random.nextDouble() < COUNTER_GET_FRACTION ? null : chooseTarget();
      WriteKind kind = put == null ? WriteKind.INCREMENT : WriteKind.PUT;
      long rowId = put == null ? writes.getRowId(kind, random.nextLong()) : put.writeId();
      int group =
          watchedRanges.getGroup(
              kind, writes.getPosition(kind, rowId), clock.toSecond(scheduledNanos));
      CompletableFuture<?> get = put == null ? getCounter(client, rowId) : getPut(client, put);
      trackRead(
          get.whenComplete((ignored, failure) -> recorder.recordGet(group, scheduledNanos)),
          Measurements::getGetLatency,
          scheduledNanos);
    }
    if (random.nextDouble() < workload.traffic().scansPerWrite()) {
      CompletedPut put = chooseTarget();
      if (put != null) {
        trackRead(scanFrom(client, put), Measurements::getScanLatency, scheduledNanos);
      }
    }
  }

  boolean hasPendingReads() {
    return pendingCount.get() > 0;
  }

  @Override
  public void close() {
    scanPool.shutdownNow();
  }

  private CompletableFuture<?> getPut(BackendClient client, CompletedPut put) {
    return client
        .get(putTable, writes.getKey(WriteKind.PUT, put.writeId()))
        .thenAccept(row -> checker.checkSavedPut(put, row));
  }

  private CompletableFuture<?> getCounter(BackendClient client, long counter) {
    long minimum = checker.getCounterFloor(counter);
    return client
        .get(counterTable, writes.getKey(WriteKind.INCREMENT, counter))
        .thenAccept(row -> checker.checkCounterRow(counter, row, minimum));
  }

  private CompletableFuture<?> scanFrom(BackendClient client, CompletedPut put) {
    try {
      return CompletableFuture.runAsync(
          () -> {
            List<BackendClient.StoredRow> rows = new ArrayList<>();
            client.scan(
                putTable,
                writes.getKey(WriteKind.PUT, put.writeId()),
                new byte[0],
                SCAN_ROW_LIMIT,
                rows::add);
            checker.checkScan(put, rows);
          },
          scanPool);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void trackRead(
      CompletableFuture<?> read,
      Function<Measurements, LatencyHistogram> histogram,
      long scheduledNanos) {
    pendingCount.incrementAndGet();
    var unused =
        read.whenComplete(
            (ignored, failure) -> {
              recorder.recordRead(histogram, scheduledNanos, failure);
              pendingCount.decrementAndGet();
            });
  }

  private @Nullable CompletedPut chooseTarget() {
    for (int slot = chooseSlot(ThreadLocalRandom.current()); slot > 0; slot /= 2) {
      CompletedPut put = savedPuts.get(slot);
      if (put != null && !checker.mayHaveExpired(put)) {
        return put;
      }
    }
    return null;
  }

  private static int chooseSlot(ThreadLocalRandom random) {
    int lowestSlot = 1 << random.nextInt(SAVED_PUT_SLOT_BITS);
    return lowestSlot + random.nextInt(lowestSlot);
  }
}
