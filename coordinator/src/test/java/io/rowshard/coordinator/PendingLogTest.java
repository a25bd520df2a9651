package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Which owners' logs join a range's chain. Log IDs start at 1. */
class PendingLogTest {
  private final Metadata metadata = new Metadata(Map.of(), new Random(1), 1 << 30);
  private final Server server =
      metadata.putServer(
          ServerInfo.newBuilder()
              .setServerId(metadata.allocateServerId())
              .setClientAddress("a:7400")
              .setPeerAddress("a:7900"));

  PendingLogTest() {
    metadata.putTable(
        TableInfo.newBuilder().setTableId(metadata.allocateTableId()).setName("t"), 7);
  }

  @Test
  void chainKeepsTheFirstTwoPendingLogsFromDeletion() {
    Range range = createRange(RangeManifest.getDefaultInstance());
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      registerSegment(range.getOwner());
      restartOwner(range);
    }

    assertThat(LogChain.listLogIds(range.decodeRecord())).containsExactly(1, 2);
    assertThat(metadata.getLogs()).extracting(log -> log.id).containsExactlyInAnyOrder(1, 2, 4);
  }

  @Test
  void logWithoutASegmentLeavesTheChain() {
    Range range = createRange(RangeManifest.getDefaultInstance());
    registerSegment(range.getOwner());
    restartOwner(range);
    restartOwner(range);

    assertThat(LogChain.listLogIds(range.decodeRecord())).containsExactly(1, 3);
  }

  @Test
  void runsOfAnEarlierReleaseAllowNoPendingRecordUntilTheManifestHasTheirFloor() {
    RunInfo run =
        RunInfo.newBuilder()
            .setFile(FileInfo.newBuilder().setFileId(FileIds.getFirstFileId(1)))
            .build();
    RangeManifest oldManifest = Manifests.createManifest(List.of(run)).build();
    Range range = createRange(oldManifest);
    assertThat(LogChain.includesOwner(range.decodeRecord())).isFalse();

    metadata.updateRange(
        range,
        range.decodeRecord().toBuilder()
            .setManifest(oldManifest.toBuilder().setExpiredFloorMillis(0))
            .build());
    restartOwner(range);
    assertThat(LogChain.includesOwner(range.decodeRecord())).isTrue();
  }

  private Range createRange(RangeManifest manifest) {
    return metadata.createRange(
        RangeRecord.newBuilder().setTableId(1).setManifest(manifest), metadata.openLog(server, 0));
  }

  private void registerSegment(Log log) {
    SegmentInfo.Builder segment =
        SegmentInfo.newBuilder().setFileId(FileIds.getFirstFileId(log.id));
    metadata.putLog(
        log.record.toBuilder().setManifest(LogManifest.newBuilder().addSegments(segment)).build());
  }

  /** The closed log counts as fenced, so that only a chain keeps its record. */
  private void restartOwner(Range range) {
    Log closedLog = range.getOwner();
    metadata.closeLog(closedLog);
    metadata.markFenced(closedLog);
    metadata.assignRange(range, range.decodeRecord().toBuilder(), metadata.openLog(server, 0));
  }
}
