package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.service.ClusterReport;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.FileMoveStatus;
import io.rowshard.protocol.proto.ReplicaStatus;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A coordinator's meters. The gauges of a standby are 0. */
public final class CoordinatorMetrics {
  private static final String PREFIX = "rowshard.coordinator.";

  final Counter terms;
  public final Counter evictions;
  public final Counter moves;
  public final Counter failedOpenMoves;
  public final Counter fileMoves;
  public final Counter failedFileMoves;
  public final Counter movedBytes;
  public final Counter splits;
  public final Counter multiwaySplits;
  public final Counter merges;
  public final Counter invalidCommits;
  private final Counter writtenRecords;
  private final Timer transactions;

  /** The values of the gauges, which other threads read. */
  private record Snapshot(
      int activeCount,
      long liveServerCount,
      long downServerCount,
      long slowServerCount,
      int rangeCount,
      int unavailableRangeCount,
      int moveCount,
      long mapVersion) {
    static final Snapshot STANDBY = new Snapshot(0, 0, 0, 0, 0, 0, 0, 0);
  }

  private volatile Snapshot snapshot = Snapshot.STANDBY;
  private volatile ReplicaStatus replicas = ReplicaStatus.getDefaultInstance();
  private volatile FileMoveStatus fileMoveStatus = FileMoveStatus.getDefaultInstance();
  private volatile ClockStatus clocks = ClockStatus.getDefaultInstance();
  private volatile List<ReplicationReport> replications = List.of();

  CoordinatorMetrics(MeterRegistry registry) {
    terms = createCounter(registry, "terms", "Times this coordinator became active");
    evictions = createCounter(registry, "evictions", "Servers that lost their log and ranges");
    moves = createCounter(registry, "moves", "Ranges released and assigned again");
    failedOpenMoves =
        createCounter(
            registry, "moves.unopened", "Moves of ranges that their owner could not open");
    fileMoves = createCounter(registry, "files.moved", "Files moved to even out disk use");
    failedFileMoves =
        createCounter(registry, "files.unmoved", "Moves of files that were refused or failed");
    movedBytes =
        createCounter(registry, "files.moved.bytes", "Bytes that moves took to another server");
    splits = createCounter(registry, "splits", "Ranges split");
    multiwaySplits = createCounter(registry, "splits.multiway", "Splits into more than two ranges");
    merges = createCounter(registry, "merges", "Pairs of ranges merged");
    invalidCommits =
        createCounter(registry, "commits.invalid", "Commits refused as a defect of the server");
    writtenRecords = createCounter(registry, "records", "Metadata records written or deleted");
    transactions =
        Timer.builder(PREFIX + "transactions")
            .description("Metadata batches committed")
            .register(registry);
    createGauge(registry, "active", "1 on the active coordinator", Snapshot::activeCount);
    createGauge(
        registry, "servers.live", "Servers that send heartbeats", Snapshot::liveServerCount);
    createGauge(
        registry,
        "servers.down",
        "Servers that do not, unless decommissioned",
        Snapshot::downServerCount);
    createGauge(
        registry, "servers.slow", "Servers far slower than their peers", Snapshot::slowServerCount);
    createGauge(registry, "ranges", "Ranges of all tables", Snapshot::rangeCount);
    createGauge(
        registry,
        "ranges.unavailable",
        "Ranges that are opening or whose owner is unreachable or stalled",
        Snapshot::unavailableRangeCount);
    createGauge(registry, "ranges.moving", "Ranges asked to move", Snapshot::moveCount);
    createGauge(registry, "map.version", "The cluster map's version", Snapshot::mapVersion);
    createGauge(
        registry,
        "replication.lag.seconds",
        "The highest age of the watermark of a standby that has finished its first copy",
        unused ->
            replications.stream().mapToLong(ReplicationReport::getLagMillis).reduce(0, Math::max)
                / 1e3);
    createGauge(
        registry,
        "replication.copying.ranges",
        "Ranges of standbys that are being copied, which prevents a promotion",
        unused -> replications.stream().mapToInt(ReplicationReport::getCopyingRangeCount).sum());
    createGauge(
        registry,
        "replication.problems",
        "Replications that report why their standby does not advance",
        unused -> replications.stream().filter(report -> !report.getProblem().isEmpty()).count());
    createGauge(
        registry,
        "clocks.skewed",
        "Nodes whose wall clock differs from the cluster time",
        unused -> clocks.getSkewsCount());
    createGauge(
        registry,
        "clocks.setback.seconds",
        "How far most clocks are behind a time that they had reached",
        unused -> clocks.getBackwardStepMillis() / 1e3);
    createGauge(
        registry,
        "clocks.unconfirmed.seconds",
        "How far most clocks are ahead of the confirmed time, in a gap or a rejected step",
        unused -> (clocks.getUnconfirmedGapMillis() + clocks.getRejectedStepMillis()) / 1e3);
    createGauge(
        registry,
        "clocks.majority.missing",
        "1 while no majority of the machines agrees on the time",
        unused -> clocks.getMajorityMissing() ? 1 : 0);
    createGauge(
        registry,
        "replicas.missing",
        "Referenced replicas that their server lacks, or that are declared lost",
        unused -> replicas.getCounts().getMissingCount());
    createGauge(
        registry,
        "replicas.corrupt",
        "Referenced replicas that cannot be read",
        unused -> replicas.getCounts().getCorruptCount());
    createGauge(
        registry,
        "replicas.unverified",
        "Referenced replicas that their server has not confirmed",
        unused -> replicas.getCounts().getUnverifiedCount());
    createGauge(
        registry,
        "files.unreadable",
        "Files whose replicas are all missing or corrupt",
        unused -> replicas.getUnreadableFileCount());
    createGauge(
        registry,
        "files.misplaced",
        "Files on fewer racks or machines than are available",
        unused -> replicas.getMisplacedFileCount());
    createGauge(
        registry,
        "files.moving",
        "Files that are being copied to even out disk use",
        unused -> fileMoveStatus.getMovingFileCount());
    createGauge(
        registry,
        "disks.excess.bytes",
        "Bytes that servers store beyond their share, while disk use is uneven",
        unused -> (double) fileMoveStatus.getExcessBytes());
    createGauge(
        registry,
        "recoveries.blocked",
        "Closed logs that cannot be recovered",
        unused -> replicas.getBlockedRecoveriesCount());
  }

  private static Counter createCounter(MeterRegistry registry, String name, String description) {
    return Counter.builder(PREFIX + name).description(description).register(registry);
  }

  private void createGauge(
      MeterRegistry registry, String name, String description, ToDoubleFunction<Snapshot> getter) {
    Gauge.builder(PREFIX + name, () -> getter.applyAsDouble(snapshot))
        .description(description)
        .register(registry);
  }

  public void recordCommit(int recordCount, long durationNanos) {
    writtenRecords.increment(recordCount);
    transactions.record(durationNanos, NANOSECONDS);
  }

  void updateGauges(Metadata metadata, int moveCount) {
    int liveCount = 0;
    int downCount = 0;
    int slowCount = 0;
    int unavailableRangeCount = 0;
    for (Server server : metadata.getServers()) {
      if (server.isResponsive()) {
        liveCount++;
      } else if (server.info.getState() != ServerInfo.State.DECOMMISSIONED) {
        downCount++;
      }
      slowCount += server.isReportedSlow() ? 1 : 0;
      unavailableRangeCount += ClusterReport.countUnavailableRanges(server);
    }
    snapshot =
        new Snapshot(
            1,
            liveCount,
            downCount,
            slowCount,
            metadata.getRangeCount(),
            unavailableRangeCount,
            moveCount,
            metadata.getMap().getVersion());
  }

  void updateReplicaGauges(ReplicaStatus status) {
    replicas = status;
  }

  void updateFileMoveGauges(FileMoveStatus status) {
    fileMoveStatus = status;
  }

  void updateClockGauges(ClockStatus status) {
    clocks = status;
  }

  void updateReplicationGauges(List<ReplicationReport> reports) {
    replications = reports;
  }

  void clearGauges() {
    fileMoveStatus = FileMoveStatus.getDefaultInstance();
    replications = List.of();
    replicas = ReplicaStatus.getDefaultInstance();
    clocks = ClockStatus.getDefaultInstance();
    snapshot = Snapshot.STANDBY;
  }
}
