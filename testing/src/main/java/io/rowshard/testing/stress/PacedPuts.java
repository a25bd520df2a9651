package io.rowshard.testing.stress;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.process.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Clients that overwrite rows of 1 KB on a schedule. A client that falls behind writes as fast as
 * its buffer admits, and skips what is left when the phase ends. Each row has one writer, and its
 * value follows from a version number.
 */
final class PacedPuts {
  private static final String TABLE = "telemetry";
  private static final String COLUMN = "value";
  private static final int CLIENT_COUNT = 16;
  private static final int ROWS_PER_CLIENT = 10_000;
  private static final int ROW_COUNT = CLIENT_COUNT * ROWS_PER_CLIENT;
  private static final int RANGE_COUNT = 200;
  private static final int VALUE_BYTES = 1_000;

  /**
   * The result of one phase.
   *
   * @param savedRowsPerSecond counts the rows whose success arrived during the phase
   * @param latencyNanos from the scheduled time of each of the phase's rows to its outcome;
   *     complete after {@link #waitForOutcomes}
   */
  record Phase(double savedRowsPerSecond, Histogram latencyNanos) {}

  private final StressRun run;
  private final List<RowshardClient> clients;
  private final AtomicIntegerArray issuedVersions = new AtomicIntegerArray(ROW_COUNT);
  private final AtomicIntegerArray savedVersions = new AtomicIntegerArray(ROW_COUNT);
  private final LongAdder issuedCount = new LongAdder();
  private final LongAdder savedCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();

  PacedPuts(StressRun run) {
    this.run = run;
    run.getAdmin()
        .createTable(
            TABLE,
            IntStream.range(1, RANGE_COUNT)
                .mapToObj(index -> Ints.toByteArray(index * (ROW_COUNT / RANGE_COUNT)))
                .toList());
    clients =
        Stream.generate(
                () ->
                    run.connectClient(ClientConfig.builder().overflowPolicy(OverflowPolicy.BLOCK)))
            .limit(CLIENT_COUNT)
            .toList();
  }

  Phase offerRows(double rowsPerSecond, Duration duration) {
    Histogram latencyNanos = new ConcurrentHistogram(2);
    long previousSavedCount = savedCount.sum();
    long intervalNanos = Math.round(1e9 * CLIENT_COUNT / rowsPerSecond);
    long startNanos = System.nanoTime();
    long endNanos = startNanos + duration.toNanos();
    CompletableFuture<Void> writers =
        StressRun.startThread(
            () ->
                StressRun.runInParallel(
                    CLIENT_COUNT,
                    clientIndex -> {
                      SplittableRandom random =
                          new SplittableRandom(previousSavedCount + clientIndex);
                      for (long scheduledNanos = startNanos;
                          System.nanoTime() - endNanos < 0;
                          scheduledNanos += intervalNanos) {
                        while (System.nanoTime() - scheduledNanos < 0) {
                          Waits.sleep(Duration.ofMillis(2));
                        }
                        putRow(
                            random.nextInt(ROWS_PER_CLIENT) * CLIENT_COUNT + clientIndex,
                            scheduledNanos,
                            latencyNanos);
                      }
                    }));
    Waits.sleep(duration);
    double savedRate =
        (savedCount.sum() - previousSavedCount) * 1e9 / (System.nanoTime() - startNanos);
    writers.join();
    return new Phase(savedRate, latencyNanos);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An exception makes waitForOutcomes time out.
  private void putRow(int rowIndex, long scheduledNanos, Histogram latencyNanos) {
    int version = issuedVersions.incrementAndGet(rowIndex);
    Put put =
        new Put(TABLE, Ints.toByteArray(rowIndex)).add(COLUMN, createValue(rowIndex, version));
    issuedCount.increment();
    clients
        .get(rowIndex % CLIENT_COUNT)
        .write(put)
        .whenComplete(
            (result, failure) -> {
              latencyNanos.recordValue(System.nanoTime() - scheduledNanos);
              if (failure == null) {
                savedVersions.accumulateAndGet(rowIndex, version, Math::max);
                savedCount.increment();
              } else {
                failedCount.increment();
              }
            });
  }

  /** Returns a value that starts with its version, and compresses to a third. */
  private static byte[] createValue(int rowIndex, int version) {
    byte[] noise = new byte[VALUE_BYTES / 3];
    new SplittableRandom((long) version * ROW_COUNT + rowIndex).nextBytes(noise);
    return ByteBuffer.allocate(VALUE_BYTES).putInt(version).put(noise).array();
  }

  void waitForOutcomes() {
    Waits.waitUntil(
        "every put has an outcome",
        () -> savedCount.sum() + failedCount.sum() == issuedCount.sum());
  }

  /** Checks that each row has its last saved version, or a later one whose write failed. */
  void verifyRows() {
    waitForOutcomes();
    run.addFigure("failed", failedCount.sum());
    int[] storedVersions = new int[ROW_COUNT];
    try (RowScanner rows = clients.get(0).scan(TABLE, new byte[0], new byte[0])) {
      for (Row row : rows) {
        int rowIndex = Ints.fromByteArray(row.getKey());
        byte[] value = requireNonNull(row.getValue(COLUMN));
        storedVersions[rowIndex] = Ints.fromByteArray(value);
        if (!Arrays.equals(value, createValue(rowIndex, storedVersions[rowIndex]))) {
          run.reportWrongAnswer("row %d has a value that was never written", rowIndex);
        }
      }
    }
    for (int index = 0; index < ROW_COUNT; index++) {
      if (storedVersions[index] < savedVersions.get(index)
          || storedVersions[index] > issuedVersions.get(index)) {
        run.reportWrongAnswer(
            "row %d has version=%d, but saved_version=%d and issued_version=%d",
            index, storedVersions[index], savedVersions.get(index), issuedVersions.get(index));
      }
    }
  }
}
