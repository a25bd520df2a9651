package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The leader and one follower commit batches on which no reachable server has acted. The leader
 * stops, that follower's disk is restored to an earlier state, and it forms a quorum with the third
 * member. No node can detect that, and no write depends on those batches.
 */
class StaleQuorumTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("committed");

  @TempDir Path directory;
  private Ensemble ensemble;
  private int currentIndex;
  private long lostVersion;

  private void electStaleQuorum(String... lostKeys) throws Exception {
    ensemble = new Ensemble(directory);
    Activation activation = ensemble.createCluster();
    currentIndex = ensemble.waitForLeader();
    int restoredIndex = (currentIndex + 1) % 3;
    int laggingIndex = (currentIndex + 2) % 3;
    ensemble.stop(laggingIndex);
    ensemble.commit(activation, List.of(new Write("earlier", VALUE)));
    Ensemble.copyDirectory(ensemble.getDirectory(restoredIndex), directory.resolve("backup"));
    for (String key : lostKeys) {
      lostVersion = ensemble.commit(activation, List.of(new Write(key, VALUE)));
    }
    ensemble.stop(0, 1, 2);
    Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(restoredIndex));
    ensemble.start(restoredIndex, laggingIndex);
    ensemble.acquireTerm();
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void memberWithTheOnlyCurrentCopyArchivesItBeforeItJoins() throws Exception {
    assertArchiveRestoresKeys("replaced-", "first", "second");
  }

  @Test
  void memberArchivesASingleCommittedBatch() throws Exception {
    assertArchiveRestoresKeys("unconfirmed-", "first");
  }

  private void assertArchiveRestoresKeys(String prefix, String... keys) throws Exception {
    electStaleQuorum(keys);
    ensemble.start(currentIndex);
    ensemble.waitUntilJoined(currentIndex);
    ensemble.stop(0, 1, 2);

    Path memberDirectory = ensemble.getDirectory(currentIndex);
    Path archive = memberDirectory.resolve(prefix + lostVersion);
    assertThat(archive).isDirectory();
    Ensemble.copyDirectory(archive, memberDirectory.resolve("version-2"));
    ensemble.start(currentIndex);
    assertThat(ensemble.readReplica(currentIndex)).containsKeys(keys);

    // A server that acted on the archived version returns.
    ensemble.publishVersion(lostVersion, 0);
    ensemble.restartOnly(0, 1, 2);
    assertThat(ensemble.acquireTerm().entries()).containsKeys(keys);
  }
}
