package io.rowshard.testing.process;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.Admin;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.testing.history.CheckReport;
import io.rowshard.testing.history.WorkloadConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run of a {@link FaultScenario}: a new cluster, a recorded load, and the steps that scenarios
 * share.
 */
final class FaultRun implements AutoCloseable {
  static final int SERVER_COUNT = 5;
  private static final int CLIENT_COUNT = 4;
  private static final int RANGES_PER_TABLE = 15;
  private static final int PROGRESS_WRITE_COUNT = 500;
  private static final WorkloadConfig WORKLOAD =
      new WorkloadConfig(List.of("first", "second"), 512, 1_024);
  private static final String MIXED_TABLE = "mixed";
  private static final List<String> TABLES =
      Stream.concat(WORKLOAD.tables().stream(), Stream.of(MIXED_TABLE)).toList();

  /** With these settings, flushes, compactions and splits overlap the faults. */
  private static final Map<String, String> SMALL_SIZES =
      Map.of("server.max-log-size", "1MiB", "server.split-size", "256KiB");

  /** {@code settings} are keys and values of the nodes' configuration file. */
  record Options(int basePort, long seed, int requestsPerSecond, Map<String, String> settings) {
    /** Returns {@code settings}, on top of small sizes if {@code seed} is even. */
    Map<String, String> resolveSettings() {
      Map<String, String> resolved = new HashMap<>(seed % 2 == 0 ? SMALL_SIZES : Map.of());
      resolved.putAll(settings);
      return resolved;
    }
  }

  private final TestCluster cluster;
  private final Random random;
  private final RowshardClient client;
  private final RecordedLoad load;

  FaultRun(
      TestCluster cluster,
      Options options,
      List<RecordedLoad.Profile> profiles,
      boolean checksStreams) {
    long seed = options.seed();
    this.cluster = cluster;
    this.random = new Random(Long.rotateLeft(seed * 0x9E3779B97F4A7C15L, 32));
    String bootstrapServers = cluster.getBootstrapServers();
    client =
        RowshardClient.connect(
            ClientConfig.builder()
                .bootstrapServers(bootstrapServers)
                .deliveryTimeout(Duration.ofMinutes(1))
                .build());
    TABLES.forEach(
        table -> getAdmin().createTable(table, WorkloadConfig.createSplitKeys(RANGES_PER_TABLE)));
    load =
        new RecordedLoad(
            () -> ClientConfig.builder().bootstrapServers(bootstrapServers),
            profiles,
            WORKLOAD,
            MIXED_TABLE,
            checksStreams ? List.of(WORKLOAD.tables().get(0), MIXED_TABLE) : List.of(),
            seed,
            CLIENT_COUNT,
            options.requestsPerSecond());
  }

  /**
   * Runs {@code scenario} on a new cluster in {@code directory}.
   *
   * @return the report of a valid history
   * @throws AssertionError if a promise was broken, a process failed or the cluster did not recover
   */
  static CheckReport runScenario(FaultScenario scenario, Path directory, Options options) {
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                options.basePort(),
                scenario.isIdle() ? Limits.REPLICA_COUNT : SERVER_COUNT,
                scenario.getRouting(),
                options.resolveSettings());
        FaultRun run =
            new FaultRun(
                cluster,
                options,
                RecordedLoad.MIXED_TIMEOUTS,
                /* checksStreams= */ !scenario.isIdle())) {
      return run.execute(scenario::injectFaults, scenario.isIdle());
    }
  }

  /** Runs {@code faults} under the load, or after it if {@code isIdle}, and checks the history. */
  CheckReport execute(Consumer<FaultRun> faults, boolean isIdle) {
    CheckReport report;
    try {
      // The faults find data in runs as well as in the log.
      waitForWrites();
      flushTables();
      waitForWrites();
      if (isIdle) {
        report = load.finishAndCheck();
        faults.accept(this);
      } else {
        faults.accept(this);
        waitUntilAvailable();
        report = load.finishAndCheck();
      }
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          failure.getMessage() + "\nHistory so far: " + load.checkPartialHistory(), failure);
    }
    report.assertValid();
    cluster.checkNoProcessFailed();
    if (report.statistics().unverifiedWriteCount() > 0) {
      throw new AssertionError("the final scan did not cover every saved write: " + report);
    }
    return report;
  }

  TestCluster getCluster() {
    return cluster;
  }

  FaultProxy getProxy() {
    return cluster.getProxy();
  }

  Admin getAdmin() {
    return client.admin();
  }

  Random getRandom() {
    return random;
  }

  String chooseTable() {
    return TABLES.get(random.nextInt(TABLES.size()));
  }

  byte[] chooseKey() {
    return Longs.toByteArray(random.nextLong());
  }

  /** Returns a random server that owns a range. */
  LocalNode chooseOwner() {
    return chooseOwners(1).get(0);
  }

  /** Returns {@code count} distinct random servers that own ranges. */
  List<LocalNode> chooseOwners(int count) {
    List<LocalNode> owners = new ArrayList<>();
    Waits.waitUntil(
        count + " running servers own ranges",
        () -> {
          owners.clear();
          cluster.getServers().stream()
              .filter(server -> cluster.isRunning(server) && !listRanges(server).isEmpty())
              .forEach(owners::add);
          return owners.size() >= count;
        });
    Collections.shuffle(owners, random);
    return List.copyOf(owners.subList(0, count));
  }

  /** A range of the workload. */
  record TableRange(String table, RangeLocation location) {}

  List<TableRange> listRanges(LocalNode server) {
    String address = cluster.getAddress(server);
    return listAllRanges()
        .filter(range -> address.equals(range.location().serverAddress()))
        .toList();
  }

  /** Returns as soon as {@code range} is assigned to a server other than its listed one. */
  LocalNode waitForNewOwner(TableRange range) {
    RangeLocation listed = range.location();
    String address =
        Waits.waitForValue(
            range + " is assigned again",
            () ->
                getAdmin().listRanges(range.table()).stream()
                    .filter(location -> Arrays.equals(location.startKey(), listed.startKey()))
                    .flatMap(location -> Stream.ofNullable(location.serverAddress()))
                    .filter(candidate -> !candidate.equals(listed.serverAddress()))
                    .findAny());
    return cluster.getServers().get(cluster.getServerAddresses().indexOf(address));
  }

  void waitUntilRangesMoveOff(LocalNode server) {
    Waits.waitUntil(server + " owns no range", () -> listRanges(server).isEmpty());
  }

  void flushTables() {
    TABLES.forEach(
        table ->
            Waits.retryUntilSuccess(table + " is flushed", () -> getAdmin().flushTable(table)));
  }

  /** Waits until the load has saved more writes. */
  void waitForWrites() {
    long expectedCount = load.getSavedWriteCount() + PROGRESS_WRITE_COUNT;
    Waits.waitUntil(
        "saved_write_count reaches " + expectedCount,
        () -> load.getSavedWriteCount() >= expectedCount);
  }

  /** Waits until every range answers a read, which takes a working log, and writes are saved. */
  void waitUntilAvailable() {
    Waits.retryUntilSuccessWithin(
        Waits.RECOVERY_TIMEOUT,
        "every range answers a get",
        () -> {
          cluster.checkNoProcessFailed();
          listAllRanges()
              .forEach(
                  range ->
                      client.get(
                          range.table(), Bytes.concat(range.location().startKey(), new byte[1])));
        });
    waitForWrites();
  }

  /**
   * Waits until the cluster has at least {@code minRangeCount} ranges, and all of them are open.
   */
  void waitUntilAllRangesOpen(int minRangeCount) {
    Waits.waitUntil(
        "all ranges are open",
        () -> {
          cluster.checkNoProcessFailed();
          ClusterStatus status = getAdmin().getClusterStatus();
          return status.getRangeCount() >= minRangeCount && status.getUnavailableRangeCount() == 0;
        });
  }

  /** Waits until every file has three replicas again. */
  void waitUntilRepaired() {
    Waits.retryUntilSuccess("all replicas are verified", getAdmin()::waitUntilReplicated);
  }

  /**
   * Waits until all ranges are open. Any replica that blocks this and is missing from the running
   * {@code server} is declared lost.
   */
  void recoverWithoutReplicasOf(LocalNode server) {
    Waits.waitUntil(
        "all ranges are open",
        () -> {
          ClusterStatus status = getAdmin().getClusterStatus();
          if (isBlockingRecovery(status, cluster.getAddress(server))) {
            getAdmin().declareReplicasLost(cluster.getAddress(server));
          }
          return status.getUnavailableRangeCount() == 0;
        });
  }

  /** Lets a fault last for a time between the two bounds. */
  void holdFault(long minMillis, long maxMillis) {
    Waits.sleep(Duration.ofMillis(random.nextLong(minMillis, maxMillis + 1)));
  }

  private static boolean isBlockingRecovery(ClusterStatus status, String address) {
    int serverId =
        status.getServersList().stream()
            .map(ServerStatus::getServer)
            .filter(server -> server.getClientAddress().equals(address))
            .findAny()
            .orElseThrow()
            .getServerId();
    return status.getReplicas().getBlockedRecoveriesList().stream()
        .flatMap(recovery -> recovery.getMissingReplicasList().stream())
        .anyMatch(replica -> replica.getServerId() == serverId);
  }

  private Stream<TableRange> listAllRanges() {
    return TABLES.stream()
        .flatMap(
            table ->
                getAdmin().listRanges(table).stream()
                    .map(location -> new TableRange(table, location)));
  }

  @Override
  public void close() {
    load.close();
    client.close();
  }
}
