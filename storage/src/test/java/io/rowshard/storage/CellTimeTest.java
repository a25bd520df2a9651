package io.rowshard.storage;

import static io.rowshard.storage.StoreFixture.formatCell;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.storage.RangeStore.PurgeState;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The timestamps of cells in a range whose write time is ahead of the clock. */
final class CellTimeTest {
  private static final long LARGE_LEAD_MILLIS = Duration.ofDays(40).toMillis();

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  CellTimeTest() {
    fixture.showsTimestamps = true;
  }

  @AfterEach
  void closeStore() {
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, 5_001, 40 * 86_400_000L})
  void timestampsFollowACorrectionOfOverFiveSeconds(long leadMillis) {
    long aheadMillis = writeWithClockAhead(leadMillis, TestMutation.put("row", "put", "ahead"));
    long expectedMillis = leadMillis > 5_000 ? getNowMillis() : aheadMillis;

    fixture.tryApply(TestMutation.put("row", "put", "new").encode());
    fixture.tryApply(TestMutation.increment("row", "count", 2).encode());
    fixture.tryApply(TestMutation.append("row", "text", "a").encode());
    fixture.tryApply(TestMutation.append("row", "text", "b").encode());
    CompoundResult result = applySteps(false, createStep(Kind.APPEND, "compound", "c"));

    Map<String, String> expectedCells =
        Map.of(
            "put", formatCell("new", expectedMillis),
            "count", formatCell(encodeLong(2), expectedMillis),
            "text", formatCell("ab", expectedMillis),
            "compound", formatCell("c", expectedMillis));
    assertThat(result.listTimestampsMillis()).containsExactly(expectedMillis);
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
    replayOn(ClusterVersion.V1, createManifest(), fixture.redoRecords);
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
    purgeRuns();
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
  }

  @Test
  void ruleStartsAtFinalizationAndReplayKeepsBothResults() {
    fixture.clusterVersion = ClusterVersion.V1;
    long aheadMillis = writeWithClockAhead(LARGE_LEAD_MILLIS, TestMutation.deleteRow("row"));
    fixture.apply(TestMutation.put("row", "before", "1"));
    applyPendingPut("pending before");
    assertThat(fixture.redoRecords).allMatch(record -> record.getByte(0) == 3);

    fixture.clusterVersion = ClusterVersion.V2;
    long nowMillis = getNowMillis();
    applyPendingPut("pending after");
    fixture.apply(TestMutation.put("row", "after", "2"));

    Map<String, String> expectedCells =
        Map.of(
            "before", formatCell("1", aheadMillis),
            "pending before", formatCell("", aheadMillis),
            "pending after", formatCell("", nowMillis),
            "after", formatCell("2", nowMillis));
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
    for (ClusterVersion version : ClusterVersion.values()) {
      replayOn(version, createManifest(), fixture.redoRecords);
      assertThat(fixture.get("row")).isEqualTo(expectedCells);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 40 * 86_400_000L})
  void replayOfAPendingRecordDoesNotDependOnCompactions(long leadMillis) {
    long aheadMillis = writeWithClockAhead(leadMillis, TestMutation.deleteRow("removed"));
    fixture.flush();
    fixture.redoRecords.clear();
    long expectedMillis = leadMillis > 5_000 ? getNowMillis() : aheadMillis;
    applyPendingPut("pending");
    Map<String, String> expectedCells = Map.of("pending", formatCell("", expectedMillis));
    assertThat(fixture.get("row")).isEqualTo(expectedCells);

    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
    RangeManifest.Builder manifest = createManifest();
    assertThat(manifest.getRemovedWriteMillis()).isEqualTo(aheadMillis);
    replayOn(ClusterVersion.V1, manifest, fixture.redoRecords);

    assertThat(fixture.get("row")).isEqualTo(expectedCells);
  }

  @ParameterizedTest
  @CsvSource({"V1, 03", "V2, 04%016x"})
  void pendingRecordKeepsItsEncoding(ClusterVersion version, String headerFormat) {
    fixture.clusterVersion = version;
    long nowMillis = getNowMillis();

    applyPendingPut("c");

    String keyHex = "00" + "726f77";
    String versionHex = "00%016x".formatted(nowMillis) + "0001" + "00000000" + "63";
    assertThat(ByteBufUtil.hexDump(fixture.redoRecords.get(0)))
        .isEqualTo(headerFormat.formatted(nowMillis) + "0004" + "00000010" + keyHex + versionHex);
  }

  @Test
  void correctedCellExpiresOnTimeAndRevealsNoOlderValue() {
    writeWithClockAhead(LARGE_LEAD_MILLIS, TestMutation.put("row", "c", "ahead"));
    fixture.flush();
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofMinutes(1));
    fixture.apply(TestMutation.put("row", "c", "new"));
    fixture.simulation.runFor(Duration.ofSeconds(59));
    assertThat(fixture.get("row")).containsKey("c");

    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertThat(fixture.scanAll()).isEmpty();
    fixture.flush();
    assertThat(fixture.scanAll()).isEmpty();
    purgeRuns();
    assertThat(fixture.scanAll()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A run expires by its newest write time, which stays ahead",
      withExceptions = MultipleFailuresError.class)
  void runsOfCorrectedCellsAreDroppedWhenTheyExpire() {
    writeWithClockAhead(LARGE_LEAD_MILLIS, TestMutation.deleteRow("row"));
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofMinutes(1));
    for (int index = 0; index < 5; index++) {
      fixture.apply(TestMutation.put("row" + index, "c", "value"));
      fixture.flush();
    }

    fixture.simulation.runFor(Duration.ofMinutes(10));
    fixture.compact();

    assertThat(fixture.scanAll()).isEmpty();
    assertSoftly(softly -> softly.assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(1));
  }

  @ParameterizedTest
  @EnumSource
  void flagKeepsOnlyFutureTimestampsAfterFinalization(ClusterVersion version) {
    fixture.clusterVersion = version;
    long nowMillis = getNowMillis();
    long futureMillis = nowMillis + 60_000;
    fixture.apply(TestMutation.put("row", "a", futureMillis, encodeLong(5)));
    fixture.apply(TestMutation.put("row", "b", futureMillis + 10, "x"));
    fixture.apply(TestMutation.put("row", "c", nowMillis, encodeLong(7)));

    CompoundResult result =
        applySteps(
            true,
            createStep(Kind.INCREMENT, "a", encodeLong(1)),
            createStep(Kind.APPEND, "b", "y"),
            createStep(Kind.INCREMENT, "c", encodeLong(1)));

    long[] expectedMillis =
        version == ClusterVersion.V1
            ? new long[] {nowMillis, nowMillis, nowMillis}
            : new long[] {futureMillis + 1, futureMillis + 11, nowMillis};
    assertThat(result.listTimestampsMillis()).containsExactly(expectedMillis);
    assertThat(Stream.of(result.listValues()).map(TestMutation::toText))
        .containsExactly(encodeLong(6), "xy", encodeLong(8));
    assertThat(fixture.get("row").values())
        .containsExactly(
            formatCell(encodeLong(6), expectedMillis[0]),
            formatCell("xy", expectedMillis[1]),
            formatCell(encodeLong(8), expectedMillis[2]));
  }

  private long getNowMillis() {
    return fixture.process.getWallClockMillis();
  }

  /** Returns the write time. */
  private long writeWithClockAhead(long leadMillis, TestMutation mutation) {
    fixture.process.getMachine().jumpWallClock(Duration.ofMillis(leadMillis));
    long aheadMillis = getNowMillis();
    fixture.tryApply(mutation.encode());
    fixture.process.getMachine().jumpWallClock(Duration.ofMillis(-leadMillis));
    return aheadMillis;
  }

  private void applyPendingPut(String column) {
    fixture.applyPendingRecord(TestMutation.put("row", column, "").encode());
  }

  private static Step createStep(Kind kind, String column, String operand) {
    return new Step(kind, MutationView.NO_TIMESTAMP, toBytes(column), toBytes(operand));
  }

  private CompoundResult applySteps(boolean keepsFutureTimestamps, Step... steps) {
    var compound = new CompoundMutation(null, List.of(steps), true, false, keepsFutureTimestamps);
    Result.Applied applied = (Result.Applied) fixture.apply(TestMutation.of("row", compound));
    return CompoundResult.decode(Unpooled.wrappedBuffer(applied.values()));
  }

  private RangeManifest.Builder createManifest() {
    RangeManifest.Builder manifest = Manifests.createManifest(fixture.store.getRuns());
    fixture.store.addManifestTimes(manifest);
    return manifest;
  }

  private void replayOn(
      ClusterVersion version, RangeManifest.Builder manifest, List<ByteBuf> redoRecords) {
    fixture.store.close();
    fixture.clusterVersion = version;
    fixture.store = fixture.simulation.await(fixture.open(1, "", "", manifest));
    fixture.simulation.await(fixture.store.replay(redoRecords));
  }

  private void purgeRuns() {
    fixture.flush();
    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
  }
}
