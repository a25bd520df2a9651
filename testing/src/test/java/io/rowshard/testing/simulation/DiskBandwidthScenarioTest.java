package io.rowshard.testing.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.server.ServerConfig;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.bytecode.MeteredThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four servers that are offered more than their disks can write. All durations are virtual. */
@ExtendWith(MeteredSteps.class)
final class DiskBandwidthScenarioTest {
  private static final int SERVER_COUNT = 4;
  private static final int RANGE_COUNT = 32;

  /** A row is written to three log replicas and to three run replicas. */
  private static final int WRITE_AMPLIFICATION = 6;

  private static final Duration LINGER = ofMillis(20);

  private Simulation simulation;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = 1)
  void overloadedDisksKeepTheirThroughput(long seed) {
    startCluster(seed, /* memoryBytes= */ 1536L << 20, "fleet");
    Load fleet = new Load("fleet", 16 << 10);
    for (int i = 0; i < 8; i++) {
      fleet.startOpenLoopClient(ofMillis(20));
    }
    simulation.runFor(ofSeconds(2));
    long bandwidth = 4 << 20;
    setBandwidth(bandwidth);

    List<Double> utilizations = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      utilizations.add(measureUtilization(fleet, bandwidth, ofSeconds(5)));
    }

    assertThat(utilizations).allMatch(utilization -> utilization > 0.8);
    assertNoRepeatedWork();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5})
  void backfillDoesNotDelayLiveWrites(long seed) {
    startCluster(seed, /* memoryBytes= */ 256 << 20, "backfill", "live");
    long bandwidth = 125 << 20;
    setBandwidth(bandwidth);
    Load backfill = new Load("backfill", 16 << 10);
    Load live = new Load("live", 1 << 10);
    for (int i = 0; i < 8; i++) {
      backfill.startClosedLoopClient(512);
      live.startOpenLoopClient(ofMillis(20));
    }
    simulation.runFor(ofSeconds(1));

    double utilization = measureUtilization(backfill, bandwidth, ofSeconds(2));

    assertThat(utilization).isGreaterThan(0.8);
    assertThat(live.getLatency(0.99)).isLessThan(LINGER.plusMillis(200));
    assertThat(live.failureCount + backfill.failureCount).isZero();
    assertNoRepeatedWork();
  }

  @ParameterizedTest
  @ValueSource(longs = 1)
  void longScansDoNotDelayLiveWrites(long seed) {
    StorageConfig smallCache = StorageConfig.forMemory(8 << 20);
    startCluster(seed, server -> server.storage(smallCache), "scanned", "live");
    Load scanned = new Load("scanned", 16 << 10);
    ClientCore writer = scanned.createClient();
    for (int i = 0; i < 4_000; i++) {
      scanned.writeRow(writer, () -> {});
      simulation.runUntil(() -> writer.getMetrics().getBufferedBytes() < 1 << 20);
    }
    simulation.await(writer.flush());
    simulation.await(writer.getAdmin().flushTable("scanned"));
    long bandwidth = 125 << 20;
    setBandwidth(bandwidth);
    Load live = new Load("live", 1 << 10);
    for (int i = 0; i < RANGE_COUNT * 2; i++) {
      scanned.scanRepeatedly(scanned.createClient(), new byte[] {(byte) (i * 256 / RANGE_COUNT)});
    }
    for (int i = 0; i < 8; i++) {
      live.startOpenLoopClient(ofMillis(20));
    }

    simulation.runFor(ofSeconds(1));
    long startBytes = cluster.collectCounts().get("rowshard.storage.run.read.bytes");
    simulation.runFor(ofSeconds(2));
    long readBytes = cluster.collectCounts().get("rowshard.storage.run.read.bytes") - startBytes;

    assertThat(live.getLatency(0.99)).isLessThan(LINGER.plusMillis(100));
    assertThat(readBytes).isGreaterThan(SERVER_COUNT * bandwidth);
    assertNoRepeatedWork();
  }

  private void startCluster(long seed, long memoryBytes, String... tables) {
    startCluster(seed, server -> server.memoryBytes(memoryBytes), tables);
  }

  private void startCluster(long seed, Consumer<ServerConfig.Builder> overrides, String... tables) {
    simulation = new Simulation(seed, MeteredThread::getWorkCount);
    cluster =
        new SimulatedCluster(
            simulation, new SimulatedCluster.Settings(coordinator -> {}, overrides));
    for (int i = 0; i < SERVER_COUNT; i++) {
      cluster.addServer("");
    }
    simulation.runUntil(() -> cluster.getServers().stream().allMatch(cluster::isReady));
    ClientCore client = cluster.addDefaultClient("admin");
    List<byte[]> splitKeys =
        IntStream.range(1, RANGE_COUNT)
            .mapToObj(index -> new byte[] {(byte) (index * 256 / RANGE_COUNT)})
            .toList();
    for (String table : tables) {
      simulation.await(client.getAdmin().createTable(table, splitKeys));
    }
    simulation.runFor(ofSeconds(3));
  }

  private void setBandwidth(long bytesPerSecond) {
    cluster.getServers().forEach(node -> node.getMachine().getDisk().setBandwidth(bytesPerSecond));
  }

  /**
   * Returns the saved bytes, as a share of those that the disks can sustain. It exceeds 1 while
   * memtables grow.
   */
  private double measureUtilization(Load load, long bandwidth, Duration duration) {
    long startBytes = load.savedBytes;
    simulation.runFor(duration);
    return (double) (load.savedBytes - startBytes)
        * WRITE_AMPLIFICATION
        / (SERVER_COUNT * bandwidth * duration.toSeconds());
  }

  private void assertNoRepeatedWork() {
    Counts counts = cluster.collectCounts();
    assertThat(counts.get("rowshard.coordinator.evictions")).as("evictions").isZero();
    assertThat(counts.get("rowshard.segment.log.switches.failed")).as("log timeouts").isZero();
    assertThat(counts.get("rowshard.segment.run.writes.failed")).as("abandoned runs").isZero();
  }

  /** Puts of incompressible values to random keys of one table. */
  private final class Load {
    private final String table;
    private final byte[] value;
    private final List<Long> latenciesNanos = new ArrayList<>();
    private int clientCount;
    long savedBytes;
    int failureCount;

    Load(String table, int valueBytes) {
      this.table = table;
      this.value = new byte[valueBytes];
    }

    void startOpenLoopClient(Duration interval) {
      writePeriodically(createClient(), interval);
    }

    void startClosedLoopClient(int outstandingCount) {
      ClientCore client = createClient();
      for (int i = 0; i < outstandingCount; i++) {
        writeRepeatedly(client);
      }
    }

    /** Scans the range of {@code startKey} for a column that no row has. */
    void scanRepeatedly(ClientCore client, byte[] startKey) {
      var unused =
          client
              .scanPage(table, startKey, new byte[0], ReadOptions.DEFAULT.withColumns("absent"))
              .thenRun(
                  () -> simulation.schedule(Duration.ZERO, () -> scanRepeatedly(client, startKey)));
    }

    Duration getLatency(double quantile) {
      latenciesNanos.sort(null);
      return Duration.ofNanos(latenciesNanos.get((int) (quantile * latenciesNanos.size())));
    }

    private ClientCore createClient() {
      return SimulatedCluster.createClient(
          simulation.addMachine(table + "-" + clientCount++).startProcess(),
          cluster.getServers(),
          ClientConfig.builder().linger(LINGER),
          ClientTuning.defaults());
    }

    private void writePeriodically(ClientCore client, Duration interval) {
      writeRow(client, () -> {});
      simulation.schedule(interval, () -> writePeriodically(client, interval));
    }

    private void writeRepeatedly(ClientCore client) {
      writeRow(client, () -> writeRepeatedly(client));
    }

    private void writeRow(ClientCore client, Runnable onSaved) {
      byte[] key = new byte[16];
      simulation.getRandom().nextBytes(key);
      simulation.getRandom().nextBytes(value);
      long startNanos = simulation.getNowNanos();
      var unused =
          client
              .write(new Put(table, key).add("value", value))
              .whenComplete(
                  (result, failure) -> {
                    if (failure != null) {
                      failureCount++;
                      return;
                    }
                    savedBytes += value.length;
                    latenciesNanos.add(simulation.getNowNanos() - startNanos);
                    simulation.schedule(Duration.ZERO, onSaved);
                  });
    }
  }
}
