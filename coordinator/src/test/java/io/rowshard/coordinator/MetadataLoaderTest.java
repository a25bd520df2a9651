package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataLoader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MetadataLoaderTest {
  private final ControlPlane cluster = new ControlPlane(4, 8);
  private final Map<String, ByteString> initialEntries = new HashMap<>(cluster.store.entries);
  private final MetadataLoader loader =
      new MetadataLoader(cluster.simulation.addMachine("standby").startProcess(), 1 << 30);

  @Test
  @SuppressWarnings("serial")
  void preloadOfEqualEntriesServesOneTerm() {
    Map<String, ByteString> lookupOnlyEntries =
        new HashMap<>(initialEntries) {
          @Override
          public Set<Map.Entry<String, ByteString>> entrySet() {
            throw new AssertionError("the entries are decoded a second time");
          }
        };
    loader.onElectionStart(() -> initialEntries);

    Metadata metadata = loadMetadata(lookupOnlyEntries);

    assertThat(metadata.getRangeCount()).isEqualTo(8);
    assertThat(loadMetadata(initialEntries)).isNotSameAs(metadata);
  }

  @Test
  void preloadOfAnOldReplicaIsDiscarded() {
    loader.onElectionStart(() -> initialEntries);
    ModelServer server = cluster.servers.get(0);
    long fileId = server.addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.runForSeconds(1);

    assertThat(
            loadMetadata(cluster.store.entries)
                .snapshotManifests()
                .listFileIds(List.of(1), coded -> {})
                .get(1)
                .toLongArray())
        .contains(fileId);
  }

  @Test
  void preloadOfADamagedReplicaIsDiscarded() {
    initialEntries.put(MetadataKeys.RANGE + 1, ByteString.copyFromUtf8("damaged"));
    loader.onElectionStart(() -> initialEntries);

    assertThat(loadMetadata(cluster.store.entries).getRangeCount()).isEqualTo(8);
  }

  private Metadata loadMetadata(Map<String, ByteString> entries) {
    return cluster.simulation.await(loader.loadMetadata(entries));
  }
}
