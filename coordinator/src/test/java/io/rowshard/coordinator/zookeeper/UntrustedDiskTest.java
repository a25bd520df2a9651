package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.ModelServer;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

  /** Longer than the wait for unanimous servers and an election together. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

  @TempDir Path directory;
  private Ensemble ensemble;
  private final List<ModelServer> servers = new ArrayList<>();

  @BeforeEach
  void commitWithoutMemberC() throws Exception {
    ensemble = new Ensemble(directory);
    ensemble.start(A, B, C);
    ensemble.waitUntilJoined(A, B, C);
    List<Write> serverRecords = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Address address = ensemble.getServerAddress(index);
      servers.add(
          ensemble.runtime.call(
              () ->
                  new ModelServer(
                      ensemble.runtime.getEventLoop(),
                      ensemble.runtime.createNetwork(),
                      address,
                      List.of())));
      serverRecords.add(
          new Write(
              MetadataKeys.SERVER + index,
              ServerInfo.newBuilder().setPeerAddress(address.toString()).build().toByteString()));
    }
    publishVersion(servers, ensemble.commit(ensemble.acquireTerm(), serverRecords));
    // Joining a new epoch makes every member store the server list.
    ensemble.stop(A, B, C);
    ensemble.start(A, B, C);
    ensemble.waitUntilJoined(A, B, C);
    ensemble.stop(B, C);
    Ensemble.copyDirectory(ensemble.getDirectory(B), directory.resolve("backup"));
    ensemble.start(B);
    ensemble.waitUntilJoined(B, A);
    publishVersion(
        servers.subList(0, 1),
        ensemble.commit(ensemble.acquireTerm(), List.of(new Write("key", VALUE))));
    ensemble.stop(A, B);
  }

  private void publishVersion(List<ModelServer> recipients, long version) throws IOException {
    for (ModelServer server : recipients) {
      ensemble.runtime.call(() -> server.highestVersion = version);
    }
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
  void oldDiskCatchesUpAfterTheLogOfTheBatchWasPurged() throws Exception {
    ensemble.start(A, B);
    ensemble.waitUntilJoined(A, B);
    Activation activation = ensemble.acquireTerm();
    List<Write> batch = List.of(new Write("large", ByteString.copyFrom(new byte[LARGE_BYTES])));
    for (int index = 0; index < LARGE_BATCH_COUNT; index++) {
      publishVersion(servers.subList(0, 1), ensemble.commit(activation, batch));
    }
    ensemble.stop(A, B);
    EmbeddedZooKeeper.purgeFiles(ensemble.getDirectory(A).toFile());
    try (Stream<Path> paths = Files.walk(ensemble.getDirectory(A))) {
      assertThat(paths.mapToLong(path -> path.toFile().length()).sum())
          .isLessThan(LARGE_BATCH_COUNT * LARGE_BYTES / 2);
    }

    Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
    assertNoQuorumUntilMemberAReturns();
  }

  private void assertNoQuorumUntilMemberAReturns() throws Exception {
    ensemble.start(B, C);
    long endNanos = System.nanoTime() + OBSERVATION_PERIOD.toNanos();
    Ensemble.waitUntil(() -> ensemble.hasQuorum() || System.nanoTime() > endNanos);
    assertThat(ensemble.hasQuorum()).isFalse();

    ensemble.start(A);
    ensemble.waitUntilJoined(A, B, C);
    ensemble.stop(A);
    assertBatchSurvived();
  }

  @Test
  void intactDiskFormsAQuorumWithALaggingMemberAndMostServers() throws Exception {
    ensemble.runtime.getEventLoop().execute(servers.get(2)::close);
    ensemble.start(B, C);
    assertBatchSurvived();
  }

  @Test
  void allMembersFormAQuorumWithoutServersDespiteAnEmptyDisk() throws Exception {
    servers.forEach(server -> ensemble.runtime.getEventLoop().execute(server::close));
    Ensemble.deleteDirectory(ensemble.getDirectory(B));
    ensemble.start(B, C, A);
    assertBatchSurvived();
  }

  private void assertBatchSurvived() throws Exception {
    Activation activation = ensemble.acquireTerm();
    assertThat(activation.entries()).containsEntry("key", VALUE);
  }
}
