package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataLoader;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void preloadOfEqualEntriesServesOneTerm() {
    startElection();

    Metadata metadata = loadMetadata(forbidFullLoad(localEntries));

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
        case 2 -> splitRange(range, 60 - round);
        default -> server.addRun(range.getRangeId(), List.of(1, 2, 3 + random.nextInt(2)));
      }
      cluster.runForSeconds(0.7);
      localEntries.keySet().removeIf(key -> random.nextInt(8) == 0);
      localEntries.putAll(Maps.filterKeys(cluster.store.entries, key -> random.nextBoolean()));
    }

    assertEqualToFullLoad(loadMetadata(cluster.store.entries));
  }

  @Test
  void standbyFollowsFlushesMovesSplitsAndFailoversWithoutAFullLoad() {
    Random random = new Random(1);
    loader.startPreload();
    for (int round = 0; round < 30; round++) {
      changeCluster(round, random);
      localEntries.clear();
      localEntries.putAll(cluster.store.entries);
    }
    cluster.runForSeconds(2);
    cluster.servers.get(0).addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.servers.get(1).register();
    cluster.runForSeconds(0.5);

    assertEqualToFullLoad(loadMetadata(forbidFullLoad(cluster.store.entries)));
  }

  /** Each read takes every entry from one of the last three versions, so entries also regress. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void metadataFromEntriesOfMixedVersionsEqualsThatOfAFullLoad(int seed) {
    Random random = new Random(seed);
    List<Map<String, ByteString>> versions = new ArrayList<>();
    loader.startPreload();
    for (int round = 0; round < 20 + seed; round++) {
      changeCluster(round, random);
      versions.add(0, Map.copyOf(cluster.store.entries));
      localEntries.clear();
      localEntries.putAll(versions.get(0));
      for (Map<String, ByteString> older : Iterables.limit(versions, 3)) {
        for (String key : new TreeSet<>(Sets.union(older.keySet(), localEntries.keySet()))) {
          if (random.nextInt(2 * seed) == 0) {
            localEntries.compute(key, (unused, value) -> older.get(key));
          }
        }
      }
    }
    cluster.servers.get(0).addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.runForSeconds(1.1);

    assertEqualToFullLoad(loadMetadata(cluster.store.entries));
  }

  @Test
  void routeThatAnOlderReadHasReplacedIsRestored() {
    long rangeId = cluster.getFirstRangeId(0);
    cluster.servers.get(0).addRun(rangeId, List.of(1, 2, 3));
    String parentKey = MetadataKeys.RANGE + rangeId;
    ByteString parent = localEntries.get(parentKey);
    splitRange(cluster.readRange(rangeId), 1);
    localEntries.clear();
    localEntries.putAll(cluster.store.entries);
    startElection();

    localEntries.put(parentKey, parent);
    cluster.runForSeconds(2);

    assertEqualToFullLoad(loadMetadata(cluster.store.entries));
  }

  private void changeCluster(int round, Random random) {
    ModelServer server = cluster.servers.get(random.nextInt(cluster.servers.size()));
    RangeRecord range = Iterables.getFirst(server.getRanges(), null);
    switch (range == null ? 0 : round % 6) {
      case 0 -> server.replaceSegment();
      case 1 -> splitRange(range, 60 - round);
      case 2 -> server.register();
      case 3 ->
          cluster.runCommand(
              AdminRequests.moveRange(
                  range.getRangeId(), cluster.servers.get(random.nextInt(4)).getAddress()));
      case 4 -> cluster.addServer();
      default -> server.addRun(range.getRangeId(), List.of(1, 2, 3 + random.nextInt(2)));
    }
    cluster.runForSeconds(1.1);
  }

  private void splitRange(RangeRecord range, int keySuffix) {
    cluster.runCommand(
        AdminRequests.splitRange(
            range.getRangeId(),
            range.getStartKey().concat(ByteString.copyFrom(new byte[] {(byte) keySuffix}))));
  }

  /** Only a full load calls {@code forEach} on the entries of a term. */
  @SuppressWarnings("serial")
  private static Map<String, ByteString> forbidFullLoad(Map<String, ByteString> entries) {
    return new HashMap<>(entries) {
      @Override
      public void forEach(BiConsumer<? super String, ? super ByteString> action) {
        throw new AssertionError("the entries are loaded a second time");
      }
    };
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
    assertThat(describeIndexes(metadata)).isEqualTo(describeIndexes(expected));
    assertThat(metadata.getBudget())
        .usingRecursiveComparison()
        .withComparatorForFields(
            Comparator.comparingLong(LongSupplier::getAsLong), "serverBudget.mapBytes")
        .isEqualTo(expected.getBudget());
  }

  private static List<Object> describeIndexes(Metadata metadata) {
    List<Object> values = new ArrayList<>();
    values.add(metadata.getMap().getUpdate(0, table -> true));
    values.add(List.of(metadata.getLiveServerCount(), metadata.getRangeCount()));
    values.add(List.of(metadata.takeWrites(), metadata.takeChangedLogs()));
    for (Server server : metadata.getServers()) {
      values.add(List.of(server.info, server.registration, server.log == null ? 0 : server.log.id));
    }
    for (int logId = 1; logId <= metadata.getLastLogId(); logId++) {
      Log log = metadata.getLog(logId);
      if (log != null) {
        values.add(List.of(log.record, log.openingRangeCount, log.dependentRangeCount));
        values.add(describeRanges(log.ranges));
      }
    }
    for (Table table : metadata.getTables()) {
      values.add(List.of(table.record, table.openingRangeCount, describeRanges(table.ranges)));
    }
    return values;
  }

  private static Set<Object> describeRanges(Set<Range> ranges) {
    return ranges.stream()
        .map(range -> List.of(range.decodeRecord(), range.getOwner().id, range.isOpen()))
        .collect(Collectors.toSet());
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
