package io.rowshard.benchmark.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.NodeCounters;
import io.rowshard.benchmark.report.ServerUsage;
import io.rowshard.benchmark.report.Summary;
import io.rowshard.benchmark.verify.Findings;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;

/** Samples all server-side processes during a run, and runs the final flush. */
public final class ServerMonitor {
  private final Workload workload;
  private final Backend backend;
  private final RunClock clock;
  private final ProgressListener listener;
  private final SortedMap<String, NodeSeries> nodes = new TreeMap<>();
  private final ScheduledExecutorService scheduler = Threads.createScheduler("server-monitor");

  public ServerMonitor(
      Workload workload, Backend backend, RunClock clock, ProgressListener listener) {
    this.workload = workload;
    this.backend = backend;
    this.clock = clock;
    this.listener = listener;
  }

  public void start() {
    scheduleSample(0);
  }

  /** Flushes the tables, stops sampling and returns what the servers used. */
  public ServerUsage finish(Findings findings) {
    double flushStartSecond = CompletableFuture.supplyAsync(this::sampleNodes, scheduler).join();
    try {
      WriteKind[] kinds = WriteKind.values();
      Threads.runInParallel(
          "flush",
          kinds.length,
          kinds.length,
          index -> backend.flushTable(workload.tables().getName(kinds[index])));
    } catch (RuntimeException e) {
      findings.reportIncomplete("the final flush failed: " + e);
    }
    return CompletableFuture.supplyAsync(
            () -> {
              scheduler.shutdownNow();
              Thread.interrupted(); // shutdownNow interrupts this thread too.
              return computeUsage(flushStartSecond, sampleNodes());
            },
            scheduler)
        .join();
  }

  private void scheduleSample(long second) {
    var unused =
        scheduler.schedule(
            () -> {
              sampleNodes();
              scheduleSample(Math.max(second + 1, (long) Math.ceil(clock.getElapsedSeconds())));
            },
            clock.toNanos((double) second) - System.nanoTime(),
            NANOSECONDS);
  }

  /** Returns the time of the sample. */
  private double sampleNodes() {
    // Healthy nodes answer at once, even if the call then waits for one that does not.
    double second = clock.getElapsedSeconds();
    try {
      for (Backend.NodeSample sample : backend.sampleNodes()) {
        nodes.computeIfAbsent(sample.name(), unused -> new NodeSeries()).addSample(second, sample);
      }
    } catch (RuntimeException e) {
      listener.onStatus("could not sample the servers: " + e);
    }
    return second;
  }

  private ServerUsage computeUsage(double flushStartSecond, double flushEndSecond) {
    Phases phases = workload.phases();
    SortedMap<String, NodeCounters> measured = new TreeMap<>();
    nodes.forEach(
        (name, series) ->
            measured.put(
                name, series.getWork(phases.getMeasurementStartSecond(), phases.getEndSecond())));
    return new ServerUsage(
        measured,
        nodes.values().stream().mapToInt(NodeSeries::getRestartCount).sum(),
        sumCpuMillis(phases.getEndSecond(), flushStartSecond),
        sumCpuMillis(flushStartSecond, flushEndSecond),
        Math.round((flushEndSecond - flushStartSecond) * 1e3),
        IntStream.range(0, phases.getEndSecond())
            .mapToObj(second -> sumCpuMillis(second, second + 1))
            .toList(),
        workload.checks().watches().stream().map(this::computeBusiestLocationShare).toList());
  }

  private long sumCpuMillis(double fromSecond, double toSecond) {
    return nodes.values().stream()
        .mapToLong(series -> series.getWork(fromSecond, toSecond).cpuMillis())
        .sum();
  }

  private double computeBusiestLocationShare(Watch watch) {
    LongSummaryStatistics counts =
        nodes.values().stream()
            .mapToLong(
                series ->
                    series.getWork(watch.fromSecond(), watch.toSecond()).locationRequestCount())
            .summaryStatistics();
    return Summary.divide(counts.getMax(), counts.getSum());
  }
}
