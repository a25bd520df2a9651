package io.rowshard.testing.stress;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientMetrics;
import io.rowshard.client.ClientResources;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.process.Waits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Kills every node under an open-loop load, restarts them, and measures how the clients recover.
 */
final class ClusterOutage {
  private static final Duration LINGER = Duration.ofMillis(200);
  private static final Duration RAMP = Duration.ofSeconds(10);
  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration BASELINE = Duration.ofSeconds(10);
  private static final Duration AFTER_RECOVERY = Duration.ofSeconds(25);
  private static final int IO_THREAD_COUNT = 4;
  private static final int FLEET_RANGES_PER_SERVER = 200;
  private static final int FLEET_ROWS_PER_SECOND_PER_SERVER = 6_667;

  /** Cumulative values of all clients. */
  private record Sample(long nanos, long cpuNanos, long requestCount) {}

  private final StressRun run;
  private final RowTracker tracker;
  private final int rowsPerSecond;
  private final List<RowshardClient> clients = new ArrayList<>();

  /** From each write's scheduled time to its outcome, by the second of that time. */
  private final NavigableMap<Long, Histogram> millisBySecond = new ConcurrentSkipListMap<>();

  private volatile boolean isStopped;

  private ClusterOutage(StressRun run, int rangeCount, int rowsPerSecond) {
    this.run = run;
    this.rowsPerSecond = rowsPerSecond;
    tracker = new RowTracker(run, rangeCount);
  }

  /** The fleet's ranges, connections and rate for each server, with the nodes down for 15 s. */
  static void interruptFleet(StressRun run) {
    int serverCount = run.getCluster().getServers().size();
    new ClusterOutage(
            run,
            FLEET_RANGES_PER_SERVER * serverCount,
            FLEET_ROWS_PER_SECOND_PER_SERVER * serverCount)
        .measureOutage(4_000, Duration.ofSeconds(15));
  }

  /**
   * 60,000 ranges and 12 clients at 500 rows/s, with the nodes down beyond the delivery timeout.
   */
  static void interruptManyRanges(StressRun run) {
    new ClusterOutage(run, 60_000, 12 * 500).measureOutage(12, Duration.ofSeconds(35));
  }

  private void measureOutage(int clientCount, Duration downtime) {
    try (ClientResources resources = ClientResources.create(IO_THREAD_COUNT)) {
      for (int i = 0; i < clientCount; i++) {
        clients.add(run.connectClient(ClientConfig.builder().linger(LINGER).resources(resources)));
      }
      CompletableFuture<Void> generator = StressRun.startThread(this::issueWrites);
      try {
        Waits.sleep(WARM_UP);
        Sample start = takeSample();
        Waits.sleep(BASELINE);
        Sample killed = takeSample();
        run.getCluster().getServers().forEach(server -> run.allowEviction());
        run.getCluster().kill(run.getCluster().getNodes());
        Waits.sleep(downtime.minusNanos(System.nanoTime() - killed.nanos()));
        Sample restarted = takeSample();
        run.getCluster().start(run.getCluster().getNodes());
        Sample opened = awaitLastRangeOpening();
        isStopped = true;
        generator.join();
        addRateFigures("usual_", start, killed);
        addRateFigures("down_", killed, restarted);
        addRateFigures("recovery_", restarted, opened);
        run.addFigure("outage_ms", NANOSECONDS.toMillis(opened.nanos() - killed.nanos()));
        tracker.awaitOutcomes();
        addLatencyFigures(start, killed, opened);
      } finally {
        isStopped = true;
      }
    }
    tracker.verifyRows();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tracker tracks the outcomes.
  private void issueWrites() {
    SplittableRandom random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    for (long nextNanos = startNanos; !isStopped; ) {
      long scheduledNanos = nextNanos;
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
      Histogram millis =
          millisBySecond.computeIfAbsent(
              NANOSECONDS.toSeconds(scheduledNanos), second -> new ConcurrentHistogram(3));
      // Clients join during the ramp, each at its full rate.
      double activeFraction =
          Math.min(1, 0.1 + (double) (scheduledNanos - startNanos) / RAMP.toNanos());
      tracker
          .writeRow(clients.get(random.nextInt((int) (activeFraction * clients.size()))))
          .thenRun(
              () -> millis.recordValue(NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos)));
      nextNanos += (long) (1e9 / (activeFraction * rowsPerSecond));
    }
  }

  /**
   * Returns the sample from which on every range has been available for {@link #AFTER_RECOVERY}.
   */
  private Sample awaitLastRangeOpening() {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    Sample opened = takeSample();
    while (System.nanoTime() - opened.nanos() < AFTER_RECOVERY.toNanos()) {
      checkState(System.nanoTime() - deadlineNanos < 0, "ranges are unavailable after 5 minutes");
      if (run.getAdmin().getClusterStatus().getUnavailableRangeCount() > 0) {
        opened = takeSample();
      }
      Waits.sleep(Duration.ofMillis(250));
    }
    return opened;
  }

  private Sample takeSample() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long cpuNanos = 0;
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().startsWith("rowshard-")) {
        cpuNanos += threads.getThreadCpuTime(thread.getThreadId());
      }
    }
    long requestCount = 0;
    for (RowshardClient client : clients) {
      ClientMetrics metrics = client.getMetrics();
      requestCount +=
          metrics.getWriteRequestCount()
              + metrics.getLocationRequestCount()
              + metrics.getCreditRequestCount()
              + metrics.getProbeRequestCount();
    }
    return new Sample(System.nanoTime(), cpuNanos, requestCount);
  }

  private void addRateFigures(String namePrefix, Sample from, Sample to) {
    double seconds = (to.nanos() - from.nanos()) / 1e9;
    run.addFigure(
        namePrefix + "cpu_ms_per_s", Math.round((to.cpuNanos() - from.cpuNanos()) / 1e6 / seconds));
    run.addFigure(
        namePrefix + "requests_per_s",
        Math.round((to.requestCount() - from.requestCount()) / seconds));
  }

  private void addLatencyFigures(Sample start, Sample killed, Sample opened) {
    run.addFigure(
        "max_latency_ms",
        millisBySecond.values().stream().mapToLong(Histogram::getMaxValue).max().orElseThrow());
    // The writes of the last second before the kill may have been lingering.
    long usualP99Millis =
        computeP99Millis(
            NANOSECONDS.toSeconds(start.nanos()), NANOSECONDS.toSeconds(killed.nanos()) - 1);
    long openedSecond = NANOSECONDS.toSeconds(opened.nanos());
    long normalSecond =
        millisBySecond.tailMap(openedSecond).entrySet().stream()
            .filter(second -> second.getValue().getValueAtPercentile(99) > 2 * usualP99Millis)
            .mapToLong(second -> second.getKey() + 1)
            .max()
            .orElse(openedSecond);
    run.addFigure("usual_p99_ms", usualP99Millis);
    if (millisBySecond.lastKey() < Math.max(normalSecond, openedSecond + 10)) {
      // The last second was still slow, or the generator was blocked and never caught up.
      run.addFigure("normal_after_s", "never");
      return;
    }
    run.addFigure("normal_after_s", normalSecond - openedSecond);
    run.addFigure("recovered_p99_ms", computeP99Millis(openedSecond + 10, Long.MAX_VALUE));
  }

  private long computeP99Millis(long startSecond, long endSecond) {
    Histogram millis = new Histogram(3);
    millisBySecond.subMap(startSecond, endSecond).values().forEach(millis::add);
    return millis.getValueAtPercentile(99);
  }
}
