package io.rowshard.testing.stress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import io.rowshard.testing.process.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * A light open-loop load on a table of its own, with ranges on every server: 200 increments and 40
 * gets per second. Its latency, counted from each scheduled time to the outcome, shows what an
 * expensive workload costs everyone else.
 */
final class Probe {
  private static final String TABLE = "probe";
  private static final String COLUMN = "count";
  private static final Duration LINGER = Duration.ofMillis(5);
  private static final Duration WARM_UP = Duration.ofSeconds(5);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  private static final int WRITES_PER_GET = 5;
  private static final int RANGES_PER_SERVER = 4;

  private final StressRun run;
  private final RowshardClient client;
  private final int rowCount;
  private final CounterTracker tracker;
  private final AtomicLongArray highestResults;
  private final Histogram writeNanos = new ConcurrentHistogram(2);
  private final Histogram getNanos = new ConcurrentHistogram(2);
  private final AtomicLong failedGetCount = new AtomicLong();
  private CompletableFuture<Void> generator = CompletableFuture.completedFuture(null);
  private volatile boolean isMeasuring;
  private volatile boolean isStopped;

  private Probe(StressRun run) {
    this.run = run;
    client = run.connectClient(ClientConfig.builder().linger(LINGER));
    rowCount = RANGES_PER_SERVER * run.getCluster().getServers().size();
    tracker = new CounterTracker(run, rowCount);
    highestResults = new AtomicLongArray(rowCount);
  }

  /** Creates the table, and returns after the warm-up. */
  static Probe start(StressRun run) {
    Probe probe = new Probe(run);
    run.createTable(TABLE, probe.rowCount, /* rowsPerRange= */ 1);
    probe.generator = StressRun.startThread(probe::issueRequests);
    Waits.sleep(WARM_UP);
    probe.isMeasuring = true;
    return probe;
  }

  private void issueRequests() {
    List<CompletableFuture<?>> requests = new ArrayList<>();
    long scheduledNanos = System.nanoTime();
    for (int index = 0; !isStopped; index++, scheduledNanos += INTERVAL_NANOS) {
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      long lingerEndNanos = scheduledNanos + LINGER.toNanos();
      requests.add(recordLatency(issueIncrement(index % rowCount), writeNanos, lingerEndNanos));
      if (index % WRITES_PER_GET == 0) {
        int rowIndex = index / WRITES_PER_GET % rowCount;
        requests.add(recordLatency(issueGet(rowIndex), getNanos, scheduledNanos));
      }
    }
    requests.forEach(CompletableFuture::join);
  }

  private CompletableFuture<?> issueIncrement(int rowIndex) {
    CompletableFuture<WriteResult> write =
        client.write(new Increment(TABLE, Ints.toByteArray(rowIndex)).add(COLUMN, 1));
    tracker.trackIncrement(rowIndex, COLUMN, write);
    return write.thenAccept(
        result -> highestResults.accumulateAndGet(rowIndex, result.getLong(COLUMN), Math::max));
  }

  private CompletableFuture<?> issueGet(int rowIndex) {
    long minimumValue = highestResults.get(rowIndex);
    return client
        .getAsync(TABLE, Ints.toByteArray(rowIndex))
        .whenComplete(
            (row, failure) -> {
              if (failure != null) {
                failedGetCount.incrementAndGet();
              } else if (getValue(row) < minimumValue) {
                run.reportWrongAnswer(
                    "a get of probe row %d returned %d after an increment had returned %d",
                    rowIndex, getValue(row), minimumValue);
              }
            });
  }

  private static long getValue(Optional<Row> row) {
    return row.map(cells -> cells.getLong(COLUMN)).orElse(0L);
  }

  /** Returns a future that succeeds once the latency of any outcome has been recorded. */
  private CompletableFuture<?> recordLatency(
      CompletableFuture<?> request, Histogram histogram, long startNanos) {
    boolean isMeasured = isMeasuring;
    return request.handle(
        (result, failure) -> {
          if (isMeasured) {
            histogram.recordValue(Math.max(0, System.nanoTime() - startNanos));
          }
          return isMeasured;
        });
  }

  /** Waits for the outstanding requests, adds the figures to the run, and verifies the rows. */
  void stop() {
    isStopped = true;
    generator.join();
    tracker.addFigures("probe_");
    run.addLatencyFigures("probe_", writeNanos);
    run.addLatencyFigures("probe_get_", getNanos);
    run.addFigure("probe_get_failed", failedGetCount.get());
    for (int index = 0; index < rowCount; index++) {
      tracker.verifyCounter(index, 0, getValue(client.get(TABLE, Ints.toByteArray(index))));
    }
  }
}
