package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Loads running coordinators with a fleet's metadata at day 30, from {@link ModelServer}s on
 * loopback. Stop the active coordinator during the steady phase to see its failover as the longest
 * commit.
 *
 * <p>Arguments: coordinator addresses, first server port, server count, steady seconds, and
 * optionally {@code streams} to give each range change files too.
 */
final class FleetLoad {
  private static final int RANGES_PER_SERVER = 200;
  private static final int MANIFESTS_PER_SECOND = 6;
  private static final int REPORT_SECONDS = 5;
  private static final int THREAD_COUNT = 8;
  private static final int FILLING_SERVER_COUNT = 8;

  private final List<NettyRuntime> runtimes;

  private final List<ModelServer> servers = new ArrayList<>();
  private final Map<String, ModelServer> serversByAddress = new ConcurrentHashMap<>();
  private final List<MatureRuns> runs = new ArrayList<>();
  private final Queue<Long> commitLatenciesNanos = new ConcurrentLinkedQueue<>();
  private final List<Address> coordinators;
  private final int serverCount;
  private final CoordinatorCaller operator;

  private FleetLoad(List<Address> coordinators, int serverCount) {
    this.runtimes =
        Stream.generate(() -> NettyRuntime.create("fleet", NettyRuntime::halt))
            .limit(THREAD_COUNT)
            .toList();
    this.coordinators = coordinators;
    this.serverCount = serverCount;
    this.operator =
        new CoordinatorCaller(getLoop(0), runtimes.get(0).createNetwork(), coordinators);
  }

  public static void main(String[] arguments) throws Exception {
    List<Address> coordinators = Stream.of(arguments[0].split(",")).map(Address::parse).toList();
    FleetLoad load = new FleetLoad(coordinators, Integer.parseInt(arguments[2]));
    load.run(
        Integer.parseInt(arguments[1]),
        Integer.parseInt(arguments[3]),
        List.of(arguments).contains("streams"));
    load.runtimes.forEach(NettyRuntime::close);
  }

  private void run(int firstPort, int steadySeconds, boolean hasStreams) throws Exception {
    for (int index = 0; index < serverCount; index++) {
      startServer(index, new Address("127.0.0.1", firstPort + index));
    }
    waitForStatus(initial -> initial.getServersCount() == serverCount);
    long startNanos = System.nanoTime();
    runCommand(AdminRequests.createTable("fleet", serverCount * RANGES_PER_SERVER));
    printElapsed("created " + serverCount * RANGES_PER_SERVER + " ranges", startNanos);

    ClusterStatus status = runCommand(AdminRequests.GET_STATUS).getStatus();
    for (int index = 0; index < serverCount; index++) {
      runs.add(new MatureRuns(servers.get(index), status, new SplittableRandom(index)));
      getLoop(index).execute(runs.get(index)::fillRanges);
      if (hasStreams) {
        getLoop(index).execute(runs.get(index)::fillChanges);
      }
      waitForCommits(Math.max(0, index - FILLING_SERVER_COUNT));
    }
    // The steady phase must not measure a backlog of the fill.
    for (int index = 0; index < serverCount; index++) {
      waitForCommits(index);
    }
    for (int index = 0; index < serverCount; index++) {
      int serverIndex = index;
      getLoop(index)
          .execute(() -> scheduleFlush(serverIndex, SECONDS.toNanos(serverIndex) / serverCount));
    }
    System.out.println("steady phase");
    commitLatenciesNanos.clear();
    for (int second = 0; second < steadySeconds; second += REPORT_SECONDS) {
      Thread.sleep(SECONDS.toMillis(REPORT_SECONDS));
      printCommitLatencies();
    }
    stopServers(0, 1);
    stopServers(1, serverCount / 10);
  }

  private void waitForCommits(int serverIndex) throws Exception {
    NettyRuntime runtime = runtimes.get(serverIndex % THREAD_COUNT);
    while (runtime.call(servers.get(serverIndex)::hasUncommittedChanges)) {
      Thread.sleep(1);
    }
  }

  private EventLoop getLoop(int serverIndex) {
    return runtimes.get(serverIndex % THREAD_COUNT).getEventLoop();
  }

  private void startServer(int index, Address address) throws IOException {
    NettyRuntime runtime = runtimes.get(index % THREAD_COUNT);
    ModelServer server =
        runtime.call(
            () -> new ModelServer(getLoop(index), runtime.createNetwork(), address, coordinators));
    server.commitLatencyListener = commitLatenciesNanos::add;
    server.loadModel = range -> RangeLoad.newBuilder().setRowsPerSecond(33).setStoredBytes(1 << 30);
    // As in HeartbeatSender: four times a second, and up to three times as often in a small fleet.
    server.heartbeatIntervalNanos =
        MILLISECONDS.toNanos(250) / Ints.constrainToRange(625 / serverCount, 1, 3);
    server.peerMapVersions = peer -> serversByAddress.get(peer).getMapVersion();
    serversByAddress.put(server.getAddress(), server);
    servers.add(server);
    getLoop(index).execute(server::register);
  }

  private void scheduleFlush(int serverIndex, long delayNanos) {
    getLoop(serverIndex)
        .schedule(
            delayNanos,
            () -> {
              flushRanges(serverIndex);
              scheduleFlush(serverIndex, SECONDS.toNanos(1));
            });
  }

  private void flushRanges(int serverIndex) {
    List<RangeRecord> ranges = new ArrayList<>(servers.get(serverIndex).getRanges());
    Collections.rotate(ranges, getLoop(serverIndex).getRandom().nextInt());
    for (RangeRecord range : Iterables.limit(ranges, MANIFESTS_PER_SECOND)) {
      runs.get(serverIndex).flushRange(range.getRangeId());
    }
    runs.get(serverIndex).advanceLog();
  }

  private void printCommitLatencies() throws Exception {
    List<Double> latenciesMillis =
        Stream.generate(commitLatenciesNanos::poll)
            .takeWhile(Objects::nonNull)
            .map(nanos -> nanos / 1e6)
            .toList();
    if (latenciesMillis.isEmpty()) {
      System.out.println("commits=0");
      return;
    }
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 99, 100).compute(latenciesMillis);
    System.out.printf(
        "commits=%d p50_ms=%.0f p99_ms=%.0f max_ms=%.0f%n",
        latenciesMillis.size(), percentiles.get(50), percentiles.get(99), percentiles.get(100));
  }

  private void stopServers(int firstIndex, int count) throws Exception {
    ClusterStatus before = runCommand(AdminRequests.GET_STATUS).getStatus();
    long startNanos = System.nanoTime();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      getLoop(index).execute(servers.get(index)::close);
    }
    waitForStatus(
        status ->
            countLiveServers(status) <= countLiveServers(before) - count
                && status.getUnavailableRangeCount() == 0);
    printElapsed(
        "reopened the ranges of " + count + " of " + countLiveServers(before) + " servers",
        startNanos);
  }

  private static long countLiveServers(ClusterStatus status) {
    return status.getServersList().stream().filter(server -> server.getServer().getLive()).count();
  }

  private void waitForStatus(Predicate<ClusterStatus> condition) throws Exception {
    while (!condition.test(runCommand(AdminRequests.GET_STATUS).getStatus())) {
      Thread.sleep(10);
    }
  }

  private AdminResponse runCommand(AdminRequest request) throws Exception {
    return runtimes
        .get(0)
        .call(() -> operator.call(Methods.ADMIN, request, Duration.ofSeconds(10)))
        .get(120, SECONDS);
  }

  private static void printElapsed(String event, long startNanos) {
    System.out.printf("%s in %d ms%n", event, NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}
