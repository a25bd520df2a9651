package io.rowshard.testing.process;

import static com.google.common.base.Verify.verify;
import static io.rowshard.testing.process.TestCluster.callUnchecked;

import com.google.common.collect.ObjectArrays;
import io.rowshard.benchmark.report.Report;
import io.rowshard.cli.LocalNode;
import io.rowshard.testing.process.SlowServerCommand.Cause;
import io.rowshard.testing.process.TestCluster.Routing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** One server is slow for a minute, and must stop delaying writes within 10 s. */
final class SlowServerRun {
  private static final int SERVER_COUNT = 8;
  private static final int SLOW_SERVER_INDEX = 4;
  private static final String LOAD_OPTIONS =
      "--shape fleet --time-to-live 600 --clients 100 --ramp 10 --warm-up 20 --duration 77 --verify-delay 5 --sample-fraction 0.02";

  /** The load's ramp and warm-up end before this, also if its tables take seconds to create. */
  private static final Duration FAULT_START = Duration.ofSeconds(45);

  private static final int BASELINE_SECONDS = 10;
  private static final int FAULT_SECONDS = 60;
  private static final int GRACE_SECONDS = 10;
  private static final int MAX_P99_MILLIS = 150;
  private static final int MAX_SLOW_SECOND_COUNT = 2;
  private static final int MAX_STALL_MILLIS = 2_000;

  /**
   * Latencies exclude the linger.
   *
   * @param isEvicted whether the server was evicted for its delay within {@link #GRACE_SECONDS}
   * @param p99Millis has each second of the fault
   */
  record Result(
      long slowSecondCount, long longestStallMillis, boolean isEvicted, List<Long> p99Millis) {}

  private SlowServerRun() {}

  static Result runScenario(
      Cause cause, Path directory, ClusterOptions options, int rowsPerSecond) {
    Map<String, String> settings = new HashMap<>(Map.of("server.memory", "1GiB"));
    settings.putAll(options.getSettings());
    Routing routing =
        switch (cause) {
          case DISK_TAKES_200_MILLIS, DISK_TAKES_A_SECOND -> Routing.DIRECT;
          case LINK_LOSES_5_PERCENT, LINK_LOSES_20_PERCENT -> Routing.PROXIED;
        };
    try (TestCluster cluster =
        TestCluster.start(directory, options.getBasePort(), SERVER_COUNT, routing, settings)) {
      LocalNode server = cluster.getServers().get(SLOW_SERVER_INDEX);
      Runnable fault = prepareFault(cause, cluster, server);
      Path reportFile = directory.resolve("load.json");
      CompletableFuture<CommandResult> load =
          CompletableFuture.supplyAsync(() -> runLoad(cluster, reportFile, rowsPerSecond));
      Waits.sleep(FAULT_START);
      long earlierEvictionCount = countDelayEvictions(cluster, server);
      long faultEpochMillis = System.currentTimeMillis();
      fault.run();
      Waits.sleep(Duration.ofSeconds(GRACE_SECONDS));
      boolean isEvicted = countDelayEvictions(cluster, server) > earlierEvictionCount;
      verify(load.join().exitCode() == 0, "the load failed: %s", load.join());
      cluster.checkNoProcessFailed();
      return checkReport(callUnchecked(() -> Report.read(reportFile)), faultEpochMillis, isEvicted);
    }
  }

  /** Counts the logged evictions that took ranges from {@code server} because of its delay. */
  private static long countDelayEvictions(TestCluster cluster, LocalNode server) {
    Pattern eviction =
        Pattern.compile(
            "Evicting server %s: cause=(LOG_STALL|SEVERE_DELAY) log_id=\\d+ range_count=[1-9]"
                .formatted(Pattern.quote(cluster.getAddress(server))));
    return cluster.getCoordinators().stream()
        .map(coordinator -> callUnchecked(() -> Files.readString(coordinator.getLogFile())))
        .flatMap(log -> eviction.matcher(log).results())
        .count();
  }

  private static Runnable prepareFault(Cause cause, TestCluster cluster, LocalNode server) {
    return switch (cause) {
      case DISK_TAKES_200_MILLIS -> prepareSlowDisk(cluster, server, Duration.ofMillis(200));
      case DISK_TAKES_A_SECOND -> prepareSlowDisk(cluster, server, Duration.ofSeconds(1));
      case LINK_LOSES_5_PERCENT -> () -> losePackets(cluster, server, 0.05);
      case LINK_LOSES_20_PERCENT -> () -> losePackets(cluster, server, 0.2);
    };
  }

  private static Runnable prepareSlowDisk(TestCluster cluster, LocalNode server, Duration delay) {
    SlowDisk disk = new SlowDisk(cluster, server);
    return () -> disk.setDelay(delay);
  }

  private static void losePackets(TestCluster cluster, LocalNode server, double probability) {
    cluster.getProxy().losePackets(NetworkFaults.selectLinksOf(server), probability, /* seed= */ 1);
  }

  private static CommandResult runLoad(TestCluster cluster, Path reportFile, int rowsPerSecond) {
    return cluster.runCommand(
        ObjectArrays.concat(
            new String[] {"bench", "--json=" + reportFile, "--rate=" + rowsPerSecond},
            LOAD_OPTIONS.split(" "),
            String.class));
  }

  private static Result checkReport(Report report, long faultEpochMillis, boolean isEvicted) {
    int faultSecond = (int) ((faultEpochMillis - report.result().startEpochMillis()) / 1000);
    List<Long> baseline = listP99Millis(report, faultSecond - BASELINE_SECONDS, BASELINE_SECONDS);
    verify(
        2 * countSlowSeconds(baseline) < BASELINE_SECONDS,
        "the machine is too busy: before the fault, p99_millis=%s",
        baseline);
    List<Long> p99Millis = listP99Millis(report, faultSecond, FAULT_SECONDS);
    Result result =
        new Result(
            countSlowSeconds(p99Millis.subList(GRACE_SECONDS, FAULT_SECONDS)),
            Math.round(report.summary().longestStallMillis()),
            isEvicted,
            p99Millis);
    // After a prompt eviction, the p99 of every second can be below MAX_P99_MILLIS.
    boolean hasSlowWrite =
        report.timeline().subList(faultSecond, faultSecond + GRACE_SECONDS).stream()
            .anyMatch(second -> second.others().latency().maxMillis() >= MAX_P99_MILLIS);
    verify(
        (isEvicted && hasSlowWrite) || countSlowSeconds(p99Millis.subList(0, GRACE_SECONDS)) > 0,
        "the fault delayed no writes: %s",
        result);
    verify(
        report.summary().writeErrorCount() == 0
            && result.slowSecondCount() <= MAX_SLOW_SECOND_COUNT
            && result.longestStallMillis() <= MAX_STALL_MILLIS,
        "expected no failed write, at most %s slow seconds and stalls of at most %s ms: write_error_count=%s %s",
        MAX_SLOW_SECOND_COUNT,
        MAX_STALL_MILLIS,
        report.summary().writeErrorCount(),
        result);
    return result;
  }

  private static List<Long> listP99Millis(Report report, int firstSecond, int secondCount) {
    return report.timeline().subList(firstSecond, firstSecond + secondCount).stream()
        .map(second -> Math.round(second.others().latency().p99Millis()))
        .toList();
  }

  private static long countSlowSeconds(List<Long> p99Millis) {
    return p99Millis.stream().filter(millis -> millis >= MAX_P99_MILLIS).count();
  }
}
