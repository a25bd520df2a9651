package io.rowshard.coordinator.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TimeWindow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LossWindowsTest {
  @Test
  void windowOfEachRunOfAMergeStartsBeforeThatMerge() {
    RangeManifest manifest =
        Manifests.createManifest(
                List.of(
                    createRun(100, false),
                    createRun(900, false),
                    createRun(700, true),
                    createRun(800, true),
                    createRun(1_000, false)))
            .build();

    assertThat(
            LossWindows.findInRuns(
                TableInfo.getDefaultInstance(),
                RangeRecord.newBuilder().setManifest(manifest).build(),
                file -> true))
        .extracting(TimeWindow::getStartMillis, TimeWindow::getEndMillis)
        .containsExactly(
            tuple(0L, 100L),
            tuple(100L, 900L),
            tuple(100L, 700L),
            tuple(100L, 800L),
            tuple(900L, 1_000L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runOfAMergedNeighborDoesNotBoundAWindow(boolean isFromSnapshot) {
    TableInfo.Builder table = TableInfo.newBuilder();
    RangeRecord.Builder range =
        RangeRecord.newBuilder()
            .setManifest(
                Manifests.createManifest(List.of(createRun(900, false), createRun(1_000, false))));
    if (isFromSnapshot) {
      table.addExpiryPausesBuilder().setStartMillis(2_000);
    } else {
      range.setCoversRemovedBounds(true);
    }

    assertThat(LossWindows.findInRuns(table.build(), range.build(), file -> true))
        .extracting(TimeWindow::getStartMillis, TimeWindow::getEndMillis)
        .containsExactly(tuple(0L, 900L), tuple(0L, 1_000L));
  }

  @Test
  void runsOfHashedKeysNeitherHaveNorGiveAStart() {
    ByteString summary = ByteString.copyFrom(new byte[] {4, 1, 1, 0, 1, 1, 0, 0, 0, 50});
    RangeManifest.Builder manifest =
        Manifests.createManifest(
            List.of(
                createRun(800, false).toBuilder().setSummary(summary).build(),
                createRun(700, false).toBuilder().setSummary(summary).build(),
                createRun(100, false),
                createRun(1_000, false)));

    assertThat(
            LossWindows.findInRuns(
                TableInfo.getDefaultInstance(),
                RangeRecord.newBuilder().setManifest(manifest).build(),
                file -> true))
        .extracting(TimeWindow::getStartMillis, TimeWindow::getEndMillis)
        .containsExactly(tuple(0L, 800L), tuple(0L, 700L), tuple(0L, 100L), tuple(100L, 1_000L));
  }

  private static RunInfo createRun(long newestMillis, boolean isContinuation) {
    return RunInfo.newBuilder()
        .setFile(FileInfo.newBuilder().setFileId(newestMillis))
        .setNewestTimestampMillis(newestMillis)
        .setContinuation(isContinuation)
        .build();
  }
}
