package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class MetadataBudgetTest {
  private final ControlPlane cluster =
      new ControlPlane(3, 150, config -> config.heapBytes(2200 << 10));

  @Test
  void tableBeyondTheHeapIsRefusedUntilAnotherIsDropped() {
    cluster.getActiveCoordinator().kill(); // The next term must compute the same total.
    assertThatThrownBy(() -> cluster.runCommand(AdminRequests.createTable("second", 150)))
        .hasMessageContainingAll("300 ranges", "'memory'");
    assertThat(cluster.readRanges()).hasSize(150);

    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runCommand(AdminRequests.createTable("second", 150));
    assertThat(cluster.getStatus().getMetadataFull()).isFalse();
  }

  @Test
  void admittedRangesFitWhenTheyHaveReachedTheirTimeToLive() {
    ControlPlane full = new ControlPlane(200, 200, config -> config.heapBytes(2400 << 10));
    assertThatThrownBy(() -> full.runCommand(AdminRequests.createTable("second", 20)))
        .hasMessageContaining("'memory'");

    ClusterStatus status = full.getStatus();
    Random random = new Random(1);
    full.servers.forEach(server -> new MatureRuns(server, status, random).fillRanges());
    full.runForSeconds(2);

    assertThat(full.getStatus().getReplicas().getCounts().getTotalCount())
        .isEqualTo(200 * (20 * 9 + 60 * 3 + 1));
    assertThat(full.getStatus().getMetadataFull()).isFalse();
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
