package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataLoader;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetadataLoaderTest {
  private static final int HEAP_BYTES = 1 << 30;

  private final ControlPlane cluster = new ControlPlane(4, 8);
  private final Map<String, ByteString> localEntries = new HashMap<>(cluster.store.entries);
  private final MetadataLoader loader =
      new MetadataLoader(
          cluster.simulation.addMachine("standby").startProcess(),
          HEAP_BYTES,
          () -> new HashMap<>(localEntries));

  @Test
  @SuppressWarnings("serial")
  void preloadOfEqualEntriesServesOneTerm() {
    Map<String, ByteString> entriesWithoutLoad =
        new HashMap<>(localEntries) {
          @Override
          public void forEach(BiConsumer<? super String, ? super ByteString> action) {
            throw new AssertionError("the entries are loaded a second time");
          }
        };
    startElection();

    Metadata metadata = loadMetadata(entriesWithoutLoad);

    assertThat(metadata.getRangeCount()).isEqualTo(8);
    assertThat(loadMetadata(localEntries).getFiles()).isNotSameAs(metadata.getFiles());
  }

  @Test
  void preloadOfAnOldReplicaIsUpdated() {
    startElection();
    ModelServer server = cluster.servers.get(0);
    long fileId = server.addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.runForSeconds(1);

    Metadata metadata = loadMetadata(cluster.store.entries);

    assertThat(metadata.isGarbage(fileId)).isFalse();
    assertThat(
            metadata.snapshotManifests().listFileIds(List.of(1), coded -> {}).get(1).toLongArray())
        .contains(fileId);
  }

  @Test
  void preloadOfADamagedReplicaIsDiscarded() {
    localEntries.put(MetadataKeys.RANGE + 1, ByteString.copyFromUtf8("damaged"));
    startElection();

    assertThat(loadMetadata(cluster.store.entries).getRangeCount()).isEqualTo(8);
  }

  @Test
  void preloadOfAnAbandonedHistoryIsDiscarded() {
    long rangeId = cluster.getFirstRangeId(0);
    cluster.servers.get(0).addRun(rangeId, List.of(1, 2, 3));
    cluster.runForSeconds(1);
    RangeRecord record = cluster.readRange(rangeId);
    RunInfo.Builder run = Manifests.listRuns(record.getManifest()).get(0).toBuilder();
    run.getFileBuilder().setServerIds(2, 4);
    localEntries.put(
        MetadataKeys.RANGE + rangeId,
        record.toBuilder()
            .setManifest(Manifests.createManifest(List.of(run.build())))
            .build()
            .toByteString());
    startElection();

    localEntries.clear();
    loader.onReplicaDiscarded();

    assertEqualToFullLoad(loadMetadata(cluster.store.entries));
  }

  @Test
  void referencesFromEntriesOfMixedVersionsEqualThoseOfAFullLoad() {
    Random random = new Random(1);
    loader.startPreload();
    for (int round = 0; round < 60; round++) {
      ModelServer server = cluster.servers.get(random.nextInt(4));
      RangeRecord range = Iterables.get(server.getRanges(), random.nextInt(2));
      switch (round % 6) {
        case 0 -> server.clearRuns(range.getRangeId());
        case 1 -> server.replaceSegment();
        case 2 ->
            cluster.runCommand(
                AdminRequests.splitRange(
                    range.getRangeId(),
                    range
                        .getStartKey()
                        .concat(ByteString.copyFrom(new byte[] {(byte) (60 - round)}))));
        default -> server.addRun(range.getRangeId(), List.of(1, 2, 3 + random.nextInt(2)));
      }
      cluster.runForSeconds(0.7);
      localEntries.keySet().removeIf(key -> random.nextInt(8) == 0);
      localEntries.putAll(Maps.filterKeys(cluster.store.entries, key -> random.nextBoolean()));
    }

    assertEqualToFullLoad(loadMetadata(cluster.store.entries));
  }

  private void startElection() {
    loader.startPreload();
    loader.onElectionStart();
    cluster.runForSeconds(0.1);
  }

  private Metadata loadMetadata(Map<String, ByteString> entries) {
    return cluster.simulation.await(loader.loadMetadata(entries));
  }

  private void assertEqualToFullLoad(Metadata metadata) {
    Metadata expected = new Metadata(cluster.store.entries, new Random(1), HEAP_BYTES);
    assertThat(expected.getFiles().getRunBytes()).isPositive();
    assertThat(describeFiles(metadata.getFiles())).isEqualTo(describeFiles(expected.getFiles()));
  }

  private List<Object> describeFiles(FileReferences files) {
    List<Object> values =
        new ArrayList<>(List.of(files.getRunBytes(), files.countMisplacedFiles()));
    for (ModelServer server : cluster.servers) {
      long firstFileId = FileIds.getFirstFileId(server.getLogId());
      values.add(files.getFileCount(server.getServerId()));
      values.add(
          LongStream.range(firstFileId, firstFileId + 100)
              .filter(files::isReferenced)
              .boxed()
              .toList());
    }
    return values;
  }
}
