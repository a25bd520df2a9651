package io.rowshard.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.Assignment;
import io.rowshard.protocol.proto.AssignmentList;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AssignmentListsTest {
  private static final int RANGE_COUNT = 2_500;

  private final Metadata metadata = new Metadata(Map.of(), new Random(1), 1 << 30);

  @BeforeEach
  void createTable() {
    metadata.putTable(
        TableInfo.newBuilder().setTableId(metadata.allocateTableId()).setName("t"), 7);
  }

  @Test
  void tagFollowsEachChangeOfTheAssignments() {
    Log source = openLog("a");
    Log target = openLog("b");
    long emptyTag = AssignmentLists.computeTag(metadata, source);
    Range range = metadata.createRange(RangeRecord.newBuilder().setTableId(1), source);
    long openingTag = AssignmentLists.computeTag(metadata, source);
    openRange(range);
    assertThat(AssignmentLists.computeTag(metadata, source))
        .isNotEqualTo(emptyTag)
        .isEqualTo(openingTag);

    long emptyTargetTag = AssignmentLists.computeTag(metadata, target);
    metadata.assignRange(
        range, range.decodeRecord().toBuilder().clearDataLogId().clearDataEpoch(), target);
    assertThat(AssignmentLists.computeTag(metadata, source)).isEqualTo(emptyTag);
    assertThat(AssignmentLists.computeTag(metadata, target)).isNotEqualTo(emptyTargetTag);

    metadata.deleteRange(range);
    assertThat(AssignmentLists.computeTag(metadata, target)).isEqualTo(emptyTargetTag);
  }

  @Test
  void tagOfAnOpeningRangeFollowsTheLossDecisions() {
    Log owner = openLog("a");
    Log closed = openLog("b");
    metadata.createRange(RangeRecord.newBuilder().setTableId(1), owner);
    metadata.closeLog(closed);
    long initialTag = AssignmentLists.computeTag(metadata, owner);

    metadata.putLog(closed.record.toBuilder().addAcceptedSegmentIds(5).build());
    assertThat(AssignmentLists.computeTag(metadata, owner)).isNotEqualTo(initialTag);

    metadata.markFenced(closed); // No range needs the log, so this deletes it.
    assertThat(AssignmentLists.computeTag(metadata, owner)).isEqualTo(initialTag);
  }

  @Test
  void tagFollowsEachOpenUntilTheListHasAllRecords() {
    Log log = createRangesWithLongKeys();
    Set<Long> tags = new HashSet<>();

    for (Range range : List.copyOf(log.ranges)) {
      assertThat(tags.add(AssignmentLists.computeTag(metadata, log))).isTrue();
      if (countRecords(AssignmentLists.buildList(metadata, log, 1)) == log.openingRangeCount) {
        break;
      }
      openRange(range);
    }

    assertThat(tags).hasSizeBetween(450, 500);
  }

  /** The owner receives the list whenever its tag has changed, and one commit opens 24 ranges. */
  @Test
  @ExpectedToFail(
      value = "While a list omits records, each commit changes its tag",
      withExceptions = MultipleFailuresError.class)
  void eachRecordIsSentAtMostAFewTimes() {
    Log log = createRangesWithLongKeys();
    Set<Long> tags = new HashSet<>();
    List<Long> sentRecordCounts = new ArrayList<>();

    for (List<Range> committedRanges : Lists.partition(List.copyOf(log.ranges), 24)) {
      long tag = AssignmentLists.computeTag(metadata, log);
      if (tags.add(tag)) {
        sentRecordCounts.add(countRecords(AssignmentLists.buildList(metadata, log, tag)));
      }
      committedRanges.forEach(this::openRange);
    }

    long sentRecordCount = sentRecordCounts.stream().mapToLong(Long::longValue).sum();
    assertThat(sentRecordCount).isGreaterThanOrEqualTo(RANGE_COUNT);
    assertSoftly(softly -> softly.assertThat(sentRecordCount).isLessThan(3L * RANGE_COUNT));
  }

  /** An owner drops each unlisted range, with the pending records that it has acknowledged. */
  @Test
  void listThatLacksSpaceForRecordsStillNamesEveryRange() {
    AssignmentList list = AssignmentLists.buildList(metadata, createRangesWithLongKeys(), 1);

    assertThat(list.getAssignmentsCount()).isEqualTo(RANGE_COUNT);
    assertThat(countRecords(list)).isBetween(2_000L, 2_048L);
  }

  private static long countRecords(AssignmentList list) {
    return list.getAssignmentsList().stream().filter(Assignment::hasRecord).count();
  }

  private void openRange(Range range) {
    metadata.updateRange(
        range,
        range.decodeRecord().toBuilder()
            .clearPendingLogs()
            .setDataLogId(range.getOwner().id)
            .setDataEpoch(range.getEpoch())
            .build());
  }

  private Log createRangesWithLongKeys() {
    Log log = openLog("a");
    for (int index = 0; index < RANGE_COUNT; index++) {
      metadata.createRange(
          RangeRecord.newBuilder()
              .setTableId(1)
              .setStartKey(createLongKey(index))
              .setEndKey(createLongKey(index + 1)),
          log);
    }
    return log;
  }

  private Log openLog(String host) {
    Server server =
        metadata.putServer(
            ServerInfo.newBuilder()
                .setServerId(metadata.allocateServerId())
                .setClientAddress(host + ":7400")
                .setPeerAddress(host + ":7900"));
    return metadata.openLog(server, 0);
  }

  private static ByteString createLongKey(int index) {
    return ByteString.copyFromUtf8(("%0" + Limits.MAX_ROW_KEY_BYTES + "d").formatted(index));
  }
}
