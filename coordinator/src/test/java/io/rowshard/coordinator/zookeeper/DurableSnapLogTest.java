package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sync fails here because the directory that it opens has been renamed. */
class DurableSnapLogTest {
  @TempDir Path directory;

  @Test
  void syncNeverSucceedsAfterAFailedOne() throws IOException {
    EmbeddedZooKeeper.configureLibrary(null);
    List<IOException> failures = new ArrayList<>();
    DurableSnapLog log = new DurableSnapLog(directory, failures::add);
    Path files = log.getSnapDir().toPath();
    log.commit();

    Path renamedFiles = Files.move(files, directory.resolve("renamed"));
    assertThatIOException().isThrownBy(log::commit);
    Files.move(renamedFiles, files);

    assertThatIOException().isThrownBy(log::commit);
    assertThatIOException().isThrownBy(log::rollLog);
    assertThat(failures).singleElement().asString().contains(files.toString());
    log.close();
  }

  @Test
  void failedSyncAbortsThatMemberAndTheOthersCommit() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.start(0, 1, 2);
      ensemble.waitUntilJoined(0, 1, 2);
      Activation activation = ensemble.acquireTerm();
      int followerIndex = (ensemble.waitForLeader() + 1) % 3;
      Path followerDirectory = ensemble.getDirectory(followerIndex);

      Files.move(followerDirectory, directory.resolve("renamed"));
      long version = ensemble.commit(activation, List.of(new Write("key", ByteString.EMPTY)));
      Ensemble.waitUntil(() -> !ensemble.aborts.isEmpty());
      ensemble.stop(followerIndex);

      assertThat(version).isGreaterThan(activation.version());
      assertThat(ensemble.aborts.peek()).hasMessageContaining(followerDirectory.toString());
      ensemble.aborts.clear();
    }
  }
}
