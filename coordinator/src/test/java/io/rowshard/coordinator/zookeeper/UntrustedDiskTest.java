package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch commits on members A and B only, and a server acts on it. Then A and B stop. */
class UntrustedDiskTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final ByteString VALUE = ByteString.copyFromUtf8("committed");

  private static final int LARGE_BYTES = 100_000;
  private static final int LARGE_BATCH_COUNT = 300;

  @TempDir Path directory;
  private Ensemble ensemble;

  @BeforeEach
  void commitWithoutMemberC() throws Exception {
    ensemble = new Ensemble(directory);
    Activation activation = ensemble.createCluster();
    // The third server has been evicted.
    ensemble.commit(activation, List.of(ensemble.createServerRecord(2, false)));
    // Joining a new epoch makes every member store the server list.
    ensemble.stop(A, B, C);
    ensemble.start(A, B, C);
    ensemble.waitUntilJoined(A, B, C);
    ensemble.stop(B, C);
    Ensemble.copyDirectory(ensemble.getDirectory(B), directory.resolve("backup"));
    ensemble.start(B);
    ensemble.waitUntilJoined(B, A);
    ensemble.publishVersion(
        ensemble.commit(ensemble.acquireTerm(), List.of(new Write("key", VALUE))), 0);
    ensemble.stop(A, B);
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void emptyOrOldDiskFormsNoQuorumWithALaggingMember(boolean empty) throws Exception {
    if (empty) {
      Ensemble.deleteDirectory(ensemble.getDirectory(B));
    } else {
      Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
    }
    assertNoQuorumUntilMemberAReturns();
  }

  @Test
  void oldDiskFormsNoQuorumWhileTheOnlyServerThatActedIsUnreachable() throws Exception {
    ensemble.stopServer(0);
    Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
    assertNoQuorumUntilMemberAReturns();
  }

  @Test
  void oldDiskCatchesUpAfterTheLogOfTheBatchWasPurged() throws Exception {
    ensemble.start(A, B);
    ensemble.waitUntilJoined(A, B);
    Activation activation = ensemble.acquireTerm();
    List<Write> batch = List.of(new Write("large", ByteString.copyFrom(new byte[LARGE_BYTES])));
    for (int index = 0; index < LARGE_BATCH_COUNT; index++) {
      ensemble.publishVersion(ensemble.commit(activation, batch), 0);
    }
    DurableSnapLog files = ensemble.getDatabase(A).getFiles();
    ensemble.stop(A, B);
    files.purgeFiles();
    try (Stream<Path> paths = Files.walk(ensemble.getDirectory(A))) {
      assertThat(paths.mapToLong(path -> path.toFile().length()).sum())
          .isLessThan(LARGE_BATCH_COUNT * LARGE_BYTES / 2);
    }

    Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
    assertNoQuorumUntilMemberAReturns();
  }

  private void assertNoQuorumUntilMemberAReturns() throws Exception {
    ensemble.start(B, C);
    ensemble.assertNoQuorumForms();

    ensemble.start(A);
    ensemble.waitUntilJoined(A, B, C);
    ensemble.stop(A);
    assertBatchSurvived();
  }

  @Test
  void intactDiskFormsAQuorumWithALaggingMemberAndMostServers() throws Exception {
    ensemble.stopServer(2);
    ensemble.start(B, C);
    assertBatchSurvived();
  }

  @Test
  void allMembersFormAQuorumWithoutServersDespiteAnEmptyDisk() throws Exception {
    List.of(0, 1, 2).forEach(ensemble::stopServer);
    Ensemble.deleteDirectory(ensemble.getDirectory(B));
    ensemble.start(B, C, A);
    assertBatchSurvived();
  }

  private void assertBatchSurvived() throws Exception {
    Activation activation = ensemble.acquireTerm();
    assertThat(activation.entries()).containsEntry("key", VALUE);
  }
}
