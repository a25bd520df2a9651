package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.protocol.ClusterVersion;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge never succeeds while a delete marker that precedes it is stored. */
@Execution(CONCURRENT)
final class PurgedMarkerScenarioTest {
  private static final byte[] SECRET = createSecret(1);
  private static final String LOWER_KEY = "lower";

  private Scenario scenario;

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void mergeKeepsTheMarkerTimeOfEitherRange(String rowKey) {
    scenario =
        new Scenario(
            1,
            Collections.nCopies(5, ""),
            server -> server.splitRowsPerSecond(8).mergeIdleMillis(1_000),
            /* isBalancing= */ true);
    scenario.splitByLoad(new Put(TABLE, toBytes(LOWER_KEY)).add("value", Scenario.KEY));
    saveMarker(rowKey);
    startPurge();
    assertIncomplete("delete markers");
    assertThat(scenario.cluster.getMetadata().getRanges()).hasSize(2);

    scenario.cluster.waitUntilAbsent(
        () -> scenario.cluster.getMetadata().getRanges().size() == 1 ? null : "two ranges remain",
        Duration.ofMinutes(15));

    assertIncomplete("delete markers");
  }

  @Test
  void rejectedStepOfTheClocksExpiresNoMarker() {
    scenario = new Scenario(1);
    saveMarker("row");
    startPurge();
    assertIncomplete("delete markers");

    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().jumpWallClock(Duration.ofHours(2)));
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);
    assertIncomplete("delete markers");

    scenario.simulation.await(scenario.getAdmin().createSnapshot("later", List.of(TABLE)));
    scenario.simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
    assertIncomplete("[later]");
    scenario.simulation.await(scenario.getAdmin().deleteSnapshot("later"));
    finishPurge();
    assertThat(scenario.cluster.findSecrets().values()).isEmpty();
  }

  @Test
  void purgeKeepsMarkersOnlyAfterFinalization() {
    scenario = new Scenario(1, ClusterVersion.V1);
    saveMarker("row");
    startPurge();
    finishPurge();
    assertThat(scenario.cluster.findSecrets().values()).isEmpty();
    assertThat(scenario.cluster.getMetadata().getRanges())
        .allMatch(range -> range.getManifest().getRetainedMarkerMillis() == 0);

    saveMarker("row");
    scenario.finalizeUpgrade();
    startPurge();
    assertIncomplete("delete markers");
  }

  private void saveMarker(String rowKey) {
    Delete delete = new Delete(TABLE, toBytes(rowKey)).add(SECRET).maxTimestamp(1);
    scenario.save(new RowMutations(TABLE, delete.getRowKey()).add(delete).useDeleteMarkers());
    assertThat(scenario.cluster.findSecrets().values()).isNotEmpty();
  }

  private void startPurge() {
    scenario.simulation.await(scenario.getAdmin().startPurge(TABLE));
  }

  private void finishPurge() {
    scenario.simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
  }

  private void assertIncomplete(String expectedText) {
    assertThatThrownBy(this::finishPurge).hasMessageContaining(expectedText);
  }
}
