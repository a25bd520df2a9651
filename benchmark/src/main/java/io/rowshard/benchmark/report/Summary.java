package io.rowshard.benchmark.report;

import io.rowshard.benchmark.backend.NodeCounters;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.Watch;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run. Rates and latencies cover the measured phase, and error counts the whole
 * run. Write latencies are beyond the linger.
 *
 * @param slowestServers the writes to each server's ranges, by descending p99
 * @param server null unless the result covers every process of the run
 * @param smallBuffers the writes of the small-buffer clients in the measured seconds outside all
 *     watches; null if the run has no such client
 */
public record Summary(
    double rowsPerSecond,
    long savedCount,
    long writeErrorCount,
    long readErrorCount,
    long unissuedCount,
    Latency writeLatency,
    double longestStallMillis,
    Latency getLatency,
    Latency scanLatency,
    double rowsPerRequest,
    double sentBytesPerRow,
    double locationRequestsPerClient,
    double clientCpuMicrosPerRow,
    double clientAllocatedBytesPerRow,
    List<ServerWrites> slowestServers,
    @Nullable Server server,
    List<WatchSummary> watches,
    @Nullable Group smallBuffers,
    Verification verification) {

  public record Latency(
      long count,
      double p50Millis,
      double p90Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis) {
    static Latency from(LatencyHistogram histogram) {
      return new Latency(
          histogram.getCount(),
          histogram.getPercentileMillis(50),
          histogram.getPercentileMillis(90),
          histogram.getPercentileMillis(99),
          histogram.getPercentileMillis(99.9),
          histogram.getPercentileMillis(100));
    }
  }

  /**
   * The work of all server-side processes.
   *
   * @param rowsPerCpuSecond includes the measured rows' share of the final flush
   * @param cores CPU seconds per second, summed over all server-side processes
   * @param maxGroupsPerRequest on the server where that ratio is highest
   */
  public record Server(
      double rowsPerCpuSecond,
      double rowsPerCpuSecondBeforeFlush,
      double cores,
      double flushCpuSeconds,
      double groupsPerSecond,
      double syncsPerSecond,
      double maxGroupsPerRequest,
      double maxSyncsPerRequest,
      int nodeCount,
      int restartCount) {}

  /** Outcomes of the writes to one group of ranges. */
  public record Group(
      long errorCount,
      double longestStallMillis,
      double longestPutStallMillis,
      double longestCounterStallMillis,
      double longestGetMillis,
      Latency latency) {
    static Group from(WriteStatistics writes) {
      return new Group(
          writes.getErrorCount(),
          writes.getLongestStallMillis(),
          writes.getLongestPutStallMillis(),
          writes.getLongestCounterStallMillis(),
          writes.getLongestGetMillis(),
          Latency.from(writes.getLatency()));
    }
  }

  public record ServerWrites(String address, Group writes) {}

  /** The writes scheduled in a watch's window. {@code others} excludes every watched server. */
  public record WatchSummary(
      Watch watch,
      Group watched,
      Group others,
      @Nullable Group smallBuffersWatched,
      @Nullable Group smallBuffersOthers,
      double sentBytesPerRow,
      double locationRequestsPerClient,
      @Nullable Double busiestLocationShare) {}

  public static Summary from(RunResult result) {
    Measurements measurements = result.measurements();
    Phases phases = result.workload().phases();
    ClientCounters measured =
        measurements.sumCounters(phases.getMeasurementStartSecond(), phases.getEndSecond());
    WriteStatistics all = measurements.sumWrites(0, Integer.MAX_VALUE);
    long savedCount = all.getLatency().getCount();
    ServerUsage usage = result.isComplete() ? result.serverUsage() : null;
    return new Summary(
        divide(measured.savedCount(), phases.measuredSeconds()),
        savedCount,
        all.getErrorCount(),
        measurements.getReadErrorCount(),
        measurements.getUnissuedCount(),
        Latency.from(measurements.getWriteLatency()),
        measurements
            .sumWrites(phases.getMeasurementStartSecond(), phases.getEndSecond())
            .getLongestStallMillis(),
        Latency.from(measurements.getGetLatency()),
        Latency.from(measurements.getScanLatency()),
        divide(measured.savedCount(), measured.writeRequestCount()),
        measured.getSentBytesPerRow(),
        divide(measured.locationRequestCount(), result.getClientCount()),
        divide(measured.cpuMillis() * 1_000, measured.savedCount()),
        divide(measured.allocatedKibibytes() * 1_024, measured.savedCount()),
        listSlowestServers(measurements),
        usage == null ? null : summarizeServers(usage, phases, measurements, savedCount),
        IntStream.range(0, result.workload().checks().watches().size())
            .mapToObj(index -> summarizeWatch(result, index))
            .toList(),
        hasSmallBuffers(result) ? summarizeSmallBuffers(result) : null,
        result.verification());
  }

  private static List<ServerWrites> listSlowestServers(Measurements measurements) {
    return measurements.getWritesByServer().entrySet().stream()
        .map(entry -> new ServerWrites(entry.getKey(), Group.from(entry.getValue())))
        .sorted(Comparator.comparingDouble(server -> -server.writes.latency.p99Millis))
        .toList();
  }

  private static boolean hasSmallBuffers(RunResult result) {
    return result.workload().smallBuffers() != null;
  }

  private static Group summarizeSmallBuffers(RunResult result) {
    Phases phases = result.workload().phases();
    List<Watch> watches = result.workload().checks().watches();
    WriteStatistics sum = new WriteStatistics();
    IntStream.range(phases.getMeasurementStartSecond(), phases.getEndSecond())
        .filter(second -> watches.stream().noneMatch(watch -> watch.containsSecond(second)))
        .forEach(second -> sum.add(result.smallBufferMeasurements().sumWrites(second, second + 1)));
    return Group.from(sum);
  }

  private static Server summarizeServers(
      ServerUsage usage, Phases phases, Measurements measurements, long savedCount) {
    int seconds = phases.measuredSeconds();
    // Rows and CPU both count from the start of the measured phase until the last outcome.
    long rowCount =
        savedCount - measurements.sumCounters(0, phases.getMeasurementStartSecond()).savedCount();
    Collection<NodeCounters> nodes = usage.nodes().values();
    NodeCounters total = nodes.stream().reduce(NodeCounters.ZERO, NodeCounters::plus);
    long cpuMillis = total.cpuMillis() + usage.drainCpuMillis();
    // The final flush also writes the rows of the ramp and warm-up, which are not counted.
    long flushShareMillis = Math.round(usage.flushCpuMillis() * divide(rowCount, savedCount));
    return new Server(
        divide(rowCount * 1_000, cpuMillis + flushShareMillis),
        divide(rowCount * 1_000, cpuMillis),
        divide(total.cpuMillis(), seconds * 1_000L),
        divide(usage.flushCpuMillis(), 1_000),
        divide(total.groupCount(), seconds),
        divide(total.syncCount(), seconds),
        getMaxPerRequest(nodes, NodeCounters::groupCount),
        getMaxPerRequest(nodes, NodeCounters::syncCount),
        nodes.size(),
        usage.restartCount());
  }

  private static double getMaxPerRequest(
      Collection<NodeCounters> nodes, ToLongFunction<NodeCounters> counter) {
    return nodes.stream()
        .mapToDouble(node -> divide(counter.applyAsLong(node), node.writeRequestCount()))
        .max()
        .orElse(0);
  }

  private static WatchSummary summarizeWatch(RunResult result, int index) {
    Watch watch = result.workload().checks().watches().get(index);
    Measurements measurements = result.measurements();
    Measurements smallBuffers = result.smallBufferMeasurements();
    ServerUsage usage = result.serverUsage();
    ClientCounters counters = measurements.sumCounters(watch.fromSecond(), watch.toSecond());
    return new WatchSummary(
        watch,
        summarizeGroup(measurements, index + 1, watch),
        summarizeGroup(measurements, 0, watch),
        hasSmallBuffers(result) ? summarizeGroup(smallBuffers, index + 1, watch) : null,
        hasSmallBuffers(result) ? summarizeGroup(smallBuffers, 0, watch) : null,
        counters.getSentBytesPerRow(),
        divide(counters.locationRequestCount(), result.getClientCount()),
        usage == null ? null : usage.busiestLocationShares().get(index));
  }

  private static Group summarizeGroup(Measurements measurements, int group, Watch watch) {
    return Group.from(
        measurements.sumWrites(group, group + 1, watch.fromSecond(), watch.toSecond()));
  }

  /** Returns the quotient, or zero if {@code divisor} is zero. */
  public static double divide(long dividend, long divisor) {
    return divisor == 0 ? 0 : (double) dividend / divisor;
  }
}
