package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RangeUpdate;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MetadataBudgetTest {
  /** Divides the heap and the range count of a documented case. */
  private static final int SCALE = 100;

  private final ControlPlane cluster =
      new ControlPlane(3, 150, config -> config.heapBytes(2200 << 10));

  @Test
  void tableBeyondTheHeapIsRefusedUntilAnotherIsDropped() {
    cluster.getActiveCoordinator().kill(); // The next term must compute the same total.
    assertThatThrownBy(() -> cluster.runCommand(AdminRequests.createTable("second", 550)))
        .hasMessageContainingAll("700 ranges", "'memory'");
    assertThat(cluster.readRanges()).hasSize(150);

    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runCommand(AdminRequests.createTable("second", 550));
    assertThat(cluster.getStatus().getMetadataFull()).isFalse();
  }

  @Test
  void splitCreatesOnlyThePartsThatFit() {
    cluster.runCommand(AdminRequests.createTable("second", 450));
    assertThat(cluster.getStatus().getMetadataFull()).isFalse();
    RangeRecord range = cluster.readRange(cluster.getFirstRangeId(0));
    RangeUpdate.Builder split =
        RangeUpdate.newBuilder()
            .setKind(RangeUpdate.Kind.RELEASE)
            .setRangeId(range.getRangeId())
            .setEpoch(range.getEpoch())
            .setManifest(range.getManifest());
    for (byte suffix = 1; suffix < Limits.MAX_SPLIT_PART_COUNT; suffix++) {
      split.addSplitKeys(range.getStartKey().concat(ByteString.copyFrom(new byte[] {suffix})));
    }

    cluster.callAndWait(
        Methods.COMMIT,
        CommitRequest.newBuilder()
            .setLogId(range.getOwnerLogId())
            .setSequence(1000)
            .addRanges(split)
            .build());

    assertThat(cluster.readRanges()).hasSizeBetween(602, 640);
    assertThat(cluster.readRanges())
        .filteredOn(
            part ->
                part.getTableId() == range.getTableId()
                    && part.getEndKey().equals(range.getEndKey()))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1536, 16, 320000", "256, 16, 53000", "512, 256, 60000"})
  void documentedRangeCountIsAdmittedAndStopsNoWriteAtTheLowestRunBudget(
      int memoryMebibytes, int keyBytes, int rangeCount) {
    ControlPlane full = createScaledCluster(memoryMebibytes, 12);
    List<ByteString> splitKeys =
        IntStream.range(1, rangeCount / SCALE)
            .mapToObj(index -> ByteString.copyFromUtf8(("%0" + keyBytes + "d").formatted(index)))
            .toList();
    full.runCommand(AdminRequests.createTable("first", splitKeys));
    assertThat(full.getStatus().getMetadataFull()).isFalse();
    assertThatThrownBy(
            () -> full.runCommand(AdminRequests.createTable("second", splitKeys.size() / 8)))
        .hasMessageContaining("'memory'");

    ClusterStatus status = full.getStatus();
    Random random = new Random(1);
    full.servers.forEach(server -> new MatureRuns(server, status, random).fillRanges(5));
    full.runForSeconds(2);

    assertThat(full.readRanges())
        .allMatch(range -> Manifests.listRuns(range.getManifest()).size() == 15);
    HeartbeatResponse heartbeat = full.servers.get(0).lastHeartbeat;
    assertThat(heartbeat.getMetadataPressure()).isNotEqualTo(MetadataPressure.NO_WRITES);
    assertThat(heartbeat.getRunBudget()).isLessThan(15);
  }

  @Test
  void defaultMemoryHoldsFleetRangesThatHaveReachedTheirTimeToLive() {
    ControlPlane full = createScaledCluster(1536, 200);
    full.runCommand(AdminRequests.createTable("fleet", 60_000 / SCALE));

    ClusterStatus status = full.getStatus();
    Random random = new Random(1);
    full.store.maxBatchBytes = 0;
    full.servers.forEach(server -> new MatureRuns(server, status, random).fillRanges());
    full.runForSeconds(2);

    assertThat(full.store.maxBatchBytes)
        .as("the largest batch when all servers commit 1.3 MB at once")
        .isBetween(1L, 50_000L);
    assertThat(full.getStatus().getReplicas().getCounts().getTotalCount())
        .isEqualTo(600 * (20 * 9 + 60 * 3) + 200);
    assertThat(full.getStatus().getMetadataFull()).isFalse();
    assertThat(full.servers.get(0).lastHeartbeat.getRunBudget()).isGreaterThanOrEqualTo(128);
  }

  @Test
  void defaultMemoryAlsoHoldsTheMostChangeFilesOfFleetRanges() {
    ControlPlane full = createScaledCluster(1536, 200);
    full.runCommand(AdminRequests.createTable("fleet", 60_000 / SCALE));

    ClusterStatus status = full.getStatus();
    Random random = new Random(1);
    for (ModelServer server : full.servers) {
      MatureRuns runs = new MatureRuns(server, status, random);
      runs.fillRanges();
      runs.fillChanges();
    }
    full.runForSeconds(2);

    assertThat(full.readRanges())
        .map(range -> range.getManifest().getChanges().getSerializedSize())
        .allMatch(byteCount -> byteCount > 64 && byteCount <= 64 * 16);
    assertThat(full.getStatus().getMetadataFull()).isFalse();
    assertThat(full.servers.get(0).lastHeartbeat.getRunBudget()).isGreaterThanOrEqualTo(128);
  }

  private static ControlPlane createScaledCluster(long memoryMebibytes, int serverCount) {
    long heapBytes = (memoryMebibytes << 20) * 3 / 4 / SCALE;
    return new ControlPlane(serverCount, 0, config -> config.heapBytes(heapBytes));
  }

  @Test
  void heartbeatsCarryRunBudgetAndMeanStoredBytes() {
    ModelServer server = cluster.servers.get(0);
    cluster.runForSeconds(1);
    int crowdedBudget = server.lastHeartbeat.getRunBudget();
    long emptyBytes = server.lastHeartbeat.getMeanStoredBytes();
    server.addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.runForSeconds(2);
    cluster.getActiveCoordinator().kill(); // The next term must compute the same values.
    cluster.runForSeconds(5);
    assertThat(crowdedBudget).isBetween(64, 128).isEqualTo(server.lastHeartbeat.getRunBudget());
    assertThat(server.lastHeartbeat.getMeanStoredBytes()).isGreaterThan(emptyBytes);

    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runCommand(AdminRequests.createTable("second", 10));
    cluster.runForSeconds(2);
    assertThat(server.lastHeartbeat.getRunBudget()).isGreaterThan(128);
    assertThat(server.lastHeartbeat.getMeanStoredBytes()).isZero();
  }

  @Test
  void growingManifestsStopSplitsAndThenWrites() {
    ModelServer server = cluster.servers.get(0);
    long rangeId = cluster.getFirstRangeId(0);
    Set<MetadataPressure> pressures = new LinkedHashSet<>();
    for (int round = 0; round < 30; round++) {
      // The model keeps six runs, so long replica lists stand for more of them.
      for (RangeRecord range : List.copyOf(server.getRanges())) {
        server.addRun(range.getRangeId(), Collections.nCopies(70 * round + 1, 1));
      }
      cluster.runForSeconds(1.5);
      pressures.add(server.lastHeartbeat.getMetadataPressure());
    }
    assertThat(pressures)
        .containsExactly(
            MetadataPressure.NO_PRESSURE, MetadataPressure.NO_SPLITS, MetadataPressure.NO_WRITES);
    assertThat(cluster.getStatus().getMetadataFull()).isTrue();
    assertThat(server.lastHeartbeat.getRunBudget()).isEqualTo(1);
    assertThatThrownBy(
            () -> cluster.runCommand(AdminRequests.splitRange(rangeId, ByteString.EMPTY)))
        .hasMessageContaining("'memory'");

    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runForSeconds(1);
    assertThat(server.lastHeartbeat.getMetadataPressure()).isEqualTo(MetadataPressure.NO_PRESSURE);
  }
}
