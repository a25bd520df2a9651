package io.rowshard.testing.simulation;

import io.rowshard.client.internal.ClientTuning;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.server.ServerConfig;
import io.rowshard.simulator.DatagramFaults;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.history.Choices;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Chooses sizes so small that a few thousand writes cause flushes, compactions, segment rolls and
 * splits, and intervals so short that repair and garbage collection follow within seconds.
 */
final class RandomSettings {
  private RandomSettings() {}

  /**
   * Returns settings that are the same on all nodes of a role.
   *
   * @param favorsMerges whether even a light load splits ranges, which then are small
   */
  static SimulatedCluster.Settings chooseClusterSettings(Choices choices, boolean favorsMerges) {
    long seed = choices.random().nextLong();
    return new SimulatedCluster.Settings(
        builder -> configureCoordinator(builder, new Choices(new SplittableRandom(seed))),
        builder ->
            configureServer(builder, new Choices(new SplittableRandom(~seed)), favorsMerges));
  }

  /** Returns nothing if clients use only TCP, where the faults of frames reach every write. */
  static Optional<DatagramFaults> chooseDatagramFaults(Choices choices) {
    DatagramFaults faults =
        new DatagramFaults(
            choices.chooseCount(0, 10) / 100.0,
            choices.chooseCount(0, 50) / 100.0,
            choices.chooseCount(0, 20) / 100.0,
            choices.chooseDuration(10, 600_000));
    return Optional.of(faults).filter(unused -> choices.isChosen(0.5));
  }

  static ClientTuning chooseClientTuning(Choices choices) {
    return ClientTuning.defaults().toBuilder()
        .batchBytes(choices.chooseInt(256, 64 << 10))
        .maxRequestBytes(choices.chooseInt(256, 64 << 10))
        .maxInFlightRequests(choices.chooseCount(1, 4))
        .lateNanos(choices.chooseNanos(100, 500))
        .requestTimeoutNanos(choices.chooseNanos(200, 3_000))
        .maxScanPageBytes(choices.chooseInt(512, 64 << 10))
        .build();
  }

  private static void configureCoordinator(CoordinatorConfig.Builder builder, Choices choices) {
    builder
        .balancingEnabled(choices.isChosen(0.8))
        .stallTimeoutNanos(choices.chooseNanos(800, 1_500))
        .startupGraceNanos(choices.chooseNanos(1_000, 10_000))
        .slowTimeoutNanos(choices.chooseNanos(2_000, 10_000))
        .quarantineNanos(choices.chooseNanos(500, 10_000))
        .balanceIntervalNanos(choices.chooseNanos(300, 2_000))
        .commitIntervalNanos(choices.chooseNanos(1, 100))
        .openTimeoutNanos(choices.chooseNanos(100, 5_000))
        .mapBytesPerSecond(choices.chooseInt(1, 64 << 10))
        .initialClusterVersion(chooseClusterVersion(choices))
        // The disks are almost empty, so only this makes files move.
        .minDiskImbalance(choices.isChosen(0.7) ? 0 : 0.01);
  }

  private static ClusterVersion chooseClusterVersion(Choices choices) {
    if (!choices.isChosen(0.3)) {
      return ClusterVersion.LATEST;
    }
    return choices.isChosen(0.5) ? ClusterVersion.V1 : ClusterVersion.V2;
  }

  private static void configureServer(
      ServerConfig.Builder builder, Choices choices, boolean favorsMerges) {
    builder
        .memoryBytes(choices.chooseLong(512 << 10, 8 << 20))
        .groupIntervalNanos(choices.chooseNanos(1, 30))
        .timeSliceNanos(choices.chooseLong(10_000, 4_000_000))
        .maxLogBytes(choices.chooseLong(8 << 10, 256 << 10))
        .splitBytes(choices.chooseLong(24 << 10, 1 << 20))
        .splitRowsPerSecond(
            favorsMerges ? choices.chooseInt(2, 20) / 4.0 : choices.chooseInt(10, 1_000))
        .mergeIdleMillis(choices.chooseLong(1, 5_000))
        .tickNanos(choices.chooseNanos(100, favorsMerges ? 125 : 250))
        .commitIntervalNanos(choices.chooseNanos(20, 1_000))
        .garbageScanIntervalNanos(choices.chooseNanos(500, 10_000))
        .segment(chooseSegmentConfig(choices))
        .storage(chooseStorageConfig(choices, favorsMerges));
  }

  private static SegmentConfig chooseSegmentConfig(Choices choices) {
    return SegmentConfig.builder()
        .segmentBytes(Disk.BLOCK_BYTES * choices.chooseInt(8, 64))
        .minSpareCount(choices.chooseCount(1, 3))
        .maxSealedCount(choices.chooseInt(4, 40))
        .runChunkBytes(Disk.BLOCK_BYTES * choices.chooseInt(1, 8))
        .cellBytes(choices.chooseInt(256, 8 << 10))
        .lateLogNanos(choices.chooseNanos(5, 50))
        .hedgeNanos(choices.chooseNanos(2, 20))
        .rpcTimeoutNanos(choices.chooseNanos(1_000, 5_000))
        .avoidNanos(choices.chooseNanos(500, 10_000))
        .reprotectDelayNanos(choices.chooseNanos(500, 5_000))
        .repairDelayNanos(choices.chooseNanos(1_000, 10_000))
        .shardRepairDelayNanos(choices.chooseNanos(5_000, 30_000))
        .checkIntervalNanos(choices.chooseNanos(2_000, 10_000))
        .recoveryCacheBytes(choices.chooseLong(4 << 10, 4 << 20))
        .build();
  }

  private static StorageConfig chooseStorageConfig(Choices choices, boolean favorsMerges) {
    int fanIn = choices.chooseInt(2, 8);
    return StorageConfig.builder(choices.chooseLong(1 << 10, 1 << 20))
        .memtableChunkBytes(1 << choices.chooseCount(8, 11))
        .blockBytes(choices.chooseInt(4, 4 << 10))
        .rowPageBytes(choices.chooseInt(8, 1 << 10))
        .partitionBytes(choices.chooseInt(64, 4 << 10))
        .ioBytes(choices.chooseInt(2 << 10, 32 << 10))
        .minFanIn(fanIn)
        .maxFanIn(fanIn * choices.chooseCount(1, 4))
        .minRunBytes(choices.chooseLong(256, 16 << 10))
        .maxWindowCount(choices.chooseCount(1, 4))
        .maxFileBytes(choices.chooseLong(256, 64 << 10))
        // A range that is idle for this long flushes, and trims its inherited runs by itself.
        .idleMillis(
            favorsMerges && choices.isChosen(0.7) ? 120_000 : choices.chooseLong(500, 20_000))
        .compactionConcurrency(choices.chooseCount(1, 3))
        .maintenanceIntervalNanos(choices.chooseNanos(300, 2_000))
        .loadBytes(choices.chooseLong(1 << 10, 4 << 20))
        .readAheadStepBytes(choices.chooseInt(1, 4 << 10))
        .minGapRatio(choices.chooseInt(1, 16))
        .build();
  }
}
