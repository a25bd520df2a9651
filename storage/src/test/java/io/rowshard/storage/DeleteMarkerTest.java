package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.storage.RangeStore.PurgeState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteMarkerTest {
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  @AfterEach
  void closeStore() {
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerHidesLaterPutsUpToItsTimestamp(boolean isFlushed) {
    applyStep(Kind.DELETE, 10, true);
    applyStep(Kind.DELETE, 5, true);
    if (isFlushed) {
      fixture.flush();
      fixture.reopen(1, "", "");
    }

    applyStep(Kind.PUT, 10, true);
    applyStep(Kind.PUT, 9, true);
    assertThat(fixture.scanAll()).isEmpty();

    applyStep(Kind.PUT, 11, true);
    applyStep(Kind.DELETE, 10, true);
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "11"));

    applyStep(Kind.DELETE, 12, true);
    applyStep(Kind.PUT, 11, true);
    assertThat(fixture.scanAll()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 59, 61})
  void compactionKeepsMarkersForAnHour(int ageMinutes) {
    applyStep(Kind.DELETE, 10, true);
    fixture.flush();
    fixture.simulation.runFor(Duration.ofMinutes(ageMinutes));
    var markerRun = fixture.store.getRuns().get(0);
    for (int index = 0; index < 64; index++) {
      fixture.apply(TestMutation.put("other", "c", "value"));
      fixture.flush();
      fixture.compact();
    }
    assertThat(fixture.store.getRuns()).doesNotContain(markerRun);

    applyStep(Kind.PUT, 9, true);

    assertThat(fixture.scanAll().containsKey("row")).isEqualTo(ageMinutes > 60);
  }

  @ParameterizedTest
  @CsvSource({"V1, 0, false", "V2, 0, true", "V2, 59, true", "V2, 61, false"})
  void purgeKeepsAndReportsMarkersForAnHour(
      ClusterVersion version, int ageMinutes, boolean keepsMarker) {
    fixture.clusterVersion = version;
    long deleteMillis = fixture.process.getWallClockMillis();
    applyStep(Kind.DELETE, 10, true);
    fixture.simulation.runFor(Duration.ofMinutes(ageMinutes));

    assertThat(purgeAndGetMarkerMillis()).isEqualTo(keepsMarker ? deleteMillis : 0);
    applyStep(Kind.PUT, 9, true);
    assertThat(fixture.scanAll().isEmpty()).isEqualTo(keepsMarker);
  }

  @Test
  void markerAgesFromTheCorrectedTime() {
    fixture.process.getMachine().jumpWallClock(Duration.ofDays(40));
    fixture.apply(TestMutation.put("other", "c", "value"));
    fixture.process.getMachine().jumpWallClock(Duration.ofDays(-40));
    long deleteMillis = fixture.process.getWallClockMillis();
    applyStep(Kind.DELETE, 10, true);

    assertThat(purgeAndGetMarkerMillis()).isEqualTo(deleteMillis);
    fixture.simulation.runFor(Duration.ofMinutes(61));
    assertThat(purgeAndGetMarkerMillis()).isZero();
  }

  private long purgeAndGetMarkerMillis() {
    fixture.flush();
    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
    RangeManifest.Builder manifest = RangeManifest.newBuilder();
    fixture.store.addManifestTimes(manifest);
    return manifest.getRetainedMarkerMillis();
  }

  @Test
  void otherMutationsIgnoreMarkers() {
    applyStep(Kind.DELETE, 10, true);
    applyStep(Kind.PUT, 5, false);
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "5"));

    applyStep(Kind.DELETE, 10, true);
    fixture.apply(TestMutation.put("row", "c", 4, "4"));
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "4"));

    applyStep(Kind.DELETE, 10, false);
    applyStep(Kind.PUT, 3, true);
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "3"));
  }

  private void applyStep(Kind kind, long timestampMillis, boolean usesDeleteMarkers) {
    byte[] operand = toBytes(kind == Kind.PUT ? String.valueOf(timestampMillis) : "");
    List<Step> steps = List.of(new Step(kind, timestampMillis, toBytes("c"), operand));
    fixture.apply(
        TestMutation.of("row", new CompoundMutation(null, steps, false, usesDeleteMarkers, false)));
  }
}
