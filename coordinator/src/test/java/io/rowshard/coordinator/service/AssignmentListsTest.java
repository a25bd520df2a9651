package io.rowshard.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.Assignment;
import io.rowshard.protocol.proto.AssignmentList;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AssignmentListsTest {
  private static final int RANGE_COUNT = 2_500;

  /** An owner drops each unlisted range, with the pending records that it has acknowledged. */
  @Test
  void listThatLacksSpaceForRecordsStillNamesEveryRange() {
    Metadata metadata = new Metadata(Map.of(), new Random(1), 1 << 30);
    Server server =
        metadata.putServer(
            ServerInfo.newBuilder()
                .setServerId(metadata.allocateServerId())
                .setClientAddress("a:7400")
                .setPeerAddress("a:7900"));
    metadata.putTable(
        TableInfo.newBuilder().setTableId(metadata.allocateTableId()).setName("t"), 7);
    Log log = metadata.openLog(server, 0);
    for (int index = 0; index < RANGE_COUNT; index++) {
      metadata.createRange(
          RangeRecord.newBuilder()
              .setTableId(1)
              .setStartKey(createLongKey(index))
              .setEndKey(createLongKey(index + 1)),
          log);
    }

    AssignmentList list = AssignmentLists.buildList(metadata, log, 1);

    assertThat(list.getAssignmentsCount()).isEqualTo(RANGE_COUNT);
    assertThat(list.getAssignmentsList().stream().filter(Assignment::hasRecord).count())
        .isBetween(2_000L, 2_048L);
  }

  private static ByteString createLongKey(int index) {
    return ByteString.copyFromUtf8(("%0" + Limits.MAX_ROW_KEY_BYTES + "d").formatted(index));
  }
}
