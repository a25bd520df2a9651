package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class MetadataBudgetTest {
  private final ControlPlane cluster =
      new ControlPlane(3, 150, config -> config.heapBytes(1 << 20));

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
  void growingManifestsStopSplitsAndThenWrites() {
    ModelServer server = cluster.servers.get(0);
    long rangeId = cluster.getFirstRangeId(0);
    Set<MetadataPressure> pressures = new LinkedHashSet<>();
    for (int round = 0; round < 30; round++) {
      // The model keeps six runs, so long replica lists stand for more of them.
      for (RangeRecord range : List.copyOf(server.getRanges())) {
        server.addRun(range.getRangeId(), Collections.nCopies(20 * round + 1, 1));
      }
      cluster.runForSeconds(1.5);
      pressures.add(server.metadataPressure);
    }
    assertThat(pressures)
        .containsExactly(
            MetadataPressure.NO_PRESSURE, MetadataPressure.NO_SPLITS, MetadataPressure.NO_WRITES);
    assertThat(cluster.getStatus().getMetadataFull()).isTrue();
    assertThatThrownBy(
            () -> cluster.runCommand(AdminRequests.splitRange(rangeId, ByteString.EMPTY)))
        .hasMessageContaining("'memory'");

    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runForSeconds(1);
    assertThat(server.metadataPressure).isEqualTo(MetadataPressure.NO_PRESSURE);
  }
}
