package io.rowshard.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.protocol.proto.TableRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The fixtures were written by format versions 1 and 4, and must stay readable. */
class MetadataFormatTest {
  private static final long RUN_ID = FileIds.getFirstFileId(1) + 2;

  /** Each line of a fixture holds a key and its value in hexadecimal. */
  private static Map<String, ByteString> readFixture(int formatVersion) throws IOException {
    return Resources.readLines(Resources.getResource("metadata-v" + formatVersion + ".txt"), UTF_8)
        .stream()
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.indexOf(' ')),
                line -> ByteString.fromHex(line.substring(line.indexOf(' ') + 1))));
  }

  /** Leaves one range open, and one assigned with its records in a closed log. */
  private static Map<String, ByteString> writeExample() {
    Metadata metadata = new Metadata(Map.of(), new Random(1), 1 << 30, ClusterVersion.V1);
    List<Log> logs = new ArrayList<>();
    for (String host : List.of("a", "b")) {
      Server server =
          metadata.putServer(
              ServerInfo.newBuilder()
                  .setServerId(metadata.allocateServerId())
                  .setClientAddress(host + ":7400")
                  .setPeerAddress(host + ":7900")
                  .setMachine(host)
                  .setRack("r1")
                  .setIncarnation(5)
                  .setLive(true));
      logs.add(metadata.openLog(server, 6));
    }
    SegmentInfo segment =
        SegmentInfo.newBuilder()
            .setFileId(RUN_ID - 1)
            .addReplicas(SegmentReplica.newBuilder().setServerId(2).setIncarnation(5))
            .setSealed(true)
            .setFirstLsn(1)
            .setLastLsn(9)
            .build();
    metadata.putLog(
        logs.get(0).record.toBuilder()
            .setManifest(LogManifest.newBuilder().addSegments(segment).setReleasedLsn(3))
            .setCommitSequence(4)
            .setFileIdFloor(RUN_ID + 1)
            .build());
    metadata.putTable(
        TableInfo.newBuilder()
            .setTableId(metadata.allocateTableId())
            .setName("events")
            .setOptions(TableOptions.newBuilder().setTimeToLiveMillis(1000).addReaders("worker")),
        7);
    ByteString splitKey = ByteString.copyFromUtf8("m");
    Range first =
        metadata.createRange(
            RangeRecord.newBuilder().setTableId(1).setEndKey(splitKey), logs.get(0));
    Range second =
        metadata.createRange(
            RangeRecord.newBuilder().setTableId(1).setStartKey(splitKey), logs.get(1));
    RunInfo run =
        RunInfo.newBuilder()
            .setFile(
                FileInfo.newBuilder()
                    .setFileId(RUN_ID)
                    .addServerIds(1)
                    .addServerIds(2)
                    .setLength(4096))
            .setSummary(splitKey)
            .build();
    metadata.updateRange(
        first,
        first.decodeRecord().toBuilder()
            .clearPendingLogs()
            .setDataLogId(1)
            .setDataEpoch(1)
            .setManifest(RangeManifest.newBuilder().addUnpackedRuns(run).setFlushedLsn(3))
            .build());
    metadata.updateRange(
        second,
        second.decodeRecord().toBuilder()
            .clearPendingLogs()
            .setDataLogId(2)
            .setDataEpoch(1)
            .build());
    metadata.closeLog(logs.get(0));
    metadata.assignRange(first, first.decodeRecord().toBuilder(), logs.get(1));
    return metadata.takeWrites().stream().collect(Collectors.toMap(Write::key, Write::value));
  }

  @Test
  void currentCodeWritesTheFixture() throws IOException {
    Map<String, ByteString> expected = new HashMap<>(readFixture(1));
    // The fixture predates these values.
    expected.put(
        MetadataKeys.CLUSTER,
        ClusterRecord.parseFrom(expected.get(MetadataKeys.CLUSTER)).toBuilder()
            .setFormatVersion(3)
            .setTableChangeVersion(3)
            .build()
            .toByteString());

    assertThat(writeExample()).isEqualTo(expected);
  }

  @Test
  void fixtureLoads() throws IOException {
    Metadata metadata = new Metadata(readFixture(1), new Random(2), 1 << 30);

    assertThat(metadata.hasWrites()).isFalse();
    assertThat(metadata.getServer("a:7400").log).isNull();
    assertThat(metadata.getServer("b:7400").getRanges())
        .extracting(Range::isOpen)
        .containsExactly(false, true);
    assertThat(metadata.getLog(1).dependentRangeCount).isOne();
    assertThat(metadata.getFiles().getFileCount(2)).isEqualTo(2);
    assertThat(LongStream.rangeClosed(RUN_ID - 1, RUN_ID + 1).filter(metadata::isGarbage))
        .containsExactly(RUN_ID + 1);
    assertThat(metadata.getMap().getUpdate(0, table -> true).getRoutesList())
        .extracting(RangeRoute::getEpoch)
        .containsExactly(1, 2);
    assertThat(metadata.allocateTableId()).isEqualTo(2);
  }

  /** The fixture has a snapshot of a table with one run, and 17 dropped tables that are pruned. */
  @Test
  void fixtureWithSnapshotAndPrunedTablesLoads() throws IOException {
    Metadata metadata = new Metadata(readFixture(4), new Random(2), 1 << 30);

    assertThat(metadata.hasWrites()).isFalse();
    assertThat(metadata.getSnapshot("monday"))
        .returns(List.of("events"), Snapshot::listTableNames)
        .returns(5L, Snapshot::getTimeMillis)
        .returns(true, Snapshot::isComplete);
    assertThat(metadata.getMap().getUpdate(0, table -> true).getRoutesList())
        .extracting(RangeRoute::getRangeId)
        .containsExactlyInAnyOrder(1L, 2L);
    assertThat(metadata.wasTableDropped("dropped-16")).isTrue();
    assertThat(metadata.wasTableDropped("dropped-17")).isFalse();
    metadata.deleteRange(metadata.getRange(1));
    assertThat(metadata.isGarbage(RUN_ID)).as("the snapshot still lists the run").isFalse();
    metadata.deleteRange(metadata.getRange(3));
    assertThat(metadata.isGarbage(RUN_ID)).isTrue();
  }

  @Test
  void clusterRecordOfFormat5HasClusterVersion2() throws IOException {
    Map<String, ByteString> entries = new HashMap<>(readFixture(4));
    assertThat(new Metadata(entries, new Random(1), 1 << 30).getClusterVersion())
        .isEqualTo(ClusterVersion.V1);

    // The last value of a repeated field number counts.
    entries.merge(MetadataKeys.CLUSTER, ByteString.fromHex("0805" + "c03e02"), ByteString::concat);

    assertThat(new Metadata(entries, new Random(1), 1 << 30))
        .returns(ClusterVersion.V2, Metadata::getClusterVersion)
        .returns(false, Metadata::hasWrites);
  }

  @Test
  void clusterRecordOfFormat6HasClusterVersion3() throws IOException {
    Map<String, ByteString> entries = new HashMap<>(readFixture(4));
    entries.merge(MetadataKeys.CLUSTER, ByteString.fromHex("0806" + "c03e03"), ByteString::concat);

    assertThat(new Metadata(entries, new Random(1), 1 << 30))
        .returns(ClusterVersion.V3, Metadata::getClusterVersion)
        .returns(false, Metadata::hasWrites);
  }

  @Test
  void firstSnapshotRaisesTheVersion() throws IOException {
    TableRecord.Builder table =
        TableRecord.parseFrom(
            ByteString.fromHex("0a0d0802120174f00102fa01020805" + "1a070a017310011801"))
            .toBuilder();
    Map<String, ByteString> entries = new HashMap<>(readFixture(1));
    Metadata metadata = new Metadata(entries, new Random(1), 1 << 30);

    metadata.putTable(table);
    metadata.takeWrites().forEach(write -> entries.put(write.key(), write.value()));

    assertThat(ClusterRecord.parseFrom(entries.get(MetadataKeys.CLUSTER)).getFormatVersion())
        .isEqualTo(4);
    assertThat(new Metadata(entries, new Random(1), 1 << 30).getSnapshot("s"))
        .returns(2, Snapshot::getId)
        .returns(List.of("t"), Snapshot::listTableNames)
        .returns(5L, Snapshot::getTimeMillis)
        .returns(true, Snapshot::isComplete);
  }

  @Test
  void packedRunsKeepTheirEncoding() throws IOException {
    RangeManifest unpacked =
        TextFormat.parse(
            """
            unpacked_runs { file { file_id: 10 server_ids: [1, 2, 3] length: 5 incarnation_hash: 7 }
                            summary: '\\003\\144' newest_timestamp_millis: 100 }
            unpacked_runs { file { file_id: 9 server_ids: [1, 2, 3] length: 6 incarnation_hash: 7 }
                            summary: '\\003\\156' newest_timestamp_millis: 110 continuation: true }
            unpacked_runs { file { file_id: 20 server_ids: [4, 5] shard_ids: [20, 21] cell_bytes: 8 }
                            summary: '\\003' }
            unpacked_runs { file { file_id: 30 server_ids: [4, 6] shard_ids: [20, 30] cell_bytes: 8 }
                            summary: '\\003' }
            """,
            RangeManifest.class);
    RangeManifest packed =
        RangeManifest.newBuilder()
            .setPackedFiles(
                ByteString.fromHex(
                    "1405000301020307000000"
                        + "010603"
                        + "1600010204050000000008"
                        + "14000202040600000000081312"))
            .setPackedSummaries(
                ByteString.fromHex(
                    "05"
                        + "00040000010000"
                        + "00060002"
                        + "00c80114db010000"
                        + "00000002010000"
                        + "030003"))
            .build();

    assertThat(Manifests.listRuns(packed)).isEqualTo(Manifests.listRuns(unpacked)).hasSize(4);
    assertThat(Manifests.createManifest(Manifests.listRuns(unpacked)).build()).isEqualTo(packed);
  }

  @Test
  void laterFormatIsRefused() {
    Map<String, ByteString> entries =
        Map.of(
            MetadataKeys.CLUSTER,
            ClusterRecord.newBuilder().setFormatVersion(7).build().toByteString());
    assertThatThrownBy(() -> new Metadata(entries, new Random(1), 1 << 30))
        .hasMessageContaining("format_version=7");
  }
}
