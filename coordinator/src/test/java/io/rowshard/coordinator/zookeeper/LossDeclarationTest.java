package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ServerInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** All nodes restart, except for one server and the member with index 1. */
final class LossDeclarationTest {
  private static final String LOST_SERVER = "lost:7400";

  /** A member starts its next election within a second, so this allows for a loaded machine. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(50);

  @Test
  @ExpectedToFail(
      value = "A declaration lasts only for one attempt of the election",
      withExceptions = MultipleFailuresError.class)
  void memberKeepsADeclarationUntilTheOtherHasItToo(@TempDir Path directory) throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      ServerInfo server =
          ServerInfo.newBuilder()
              .setClientAddress(LOST_SERVER)
              .setPeerAddress(ensemble.getServerAddress(0).toString())
              .setLive(true)
              .build();
      ensemble.commit(
          ensemble.acquireTerm(),
          List.of(new Write(MetadataKeys.SERVER + 0, server.toByteString())));
      ensemble.waitForReplicas(ensemble.acquireTerm().entries(), 0, 1, 2);
      ensemble.stop(0, 1, 2);
      ensemble.stopServer(0);
      ensemble.start(0, 2);
      GuardedQuorumPeer peer = ensemble.getPeer(0);
      Ensemble.waitUntil(() -> listSilentServers(peer).equals(List.of(LOST_SERVER)));

      Ensemble.waitUntil(
          () -> peer.updateElection(List.of(LOST_SERVER)).getSilentServersCount() == 0);

      long endNanos = System.nanoTime() + OBSERVATION_PERIOD.toNanos();
      Ensemble.waitUntil(
          () -> listSilentServers(peer).contains(LOST_SERVER) || System.nanoTime() > endNanos);
      assertSoftly(
          softly -> softly.assertThat(listSilentServers(peer)).doesNotContain(LOST_SERVER));
    }
  }

  private static List<String> listSilentServers(GuardedQuorumPeer peer) {
    return peer.updateElection(List.of()).getSilentServersList();
  }
}
