package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleVoteTest {
  @TempDir Path directory;

  @Test
  void voteForACandidateThatRestartsOnAnOldDiskDoesNotBlockTheElection() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      ensemble.stop(0, 1, 2);
      Ensemble.copyDirectory(ensemble.getDirectory(2), directory.resolve("backup"));
      ensemble.restartOnly(1, 2);
      List<Write> batch = List.of(new Write("key", ByteString.EMPTY));
      ensemble.publishVersion(ensemble.commit(ensemble.acquireTerm(), batch), 0, 1, 2);
      ensemble.stop(1, 2);

      // The silent server keeps the election open.
      ensemble.stopServer(0);
      ensemble.start(0, 2);
      FastLeaderElection election = (FastLeaderElection) ensemble.getPeer(0).getElectionAlg();
      Ensemble.waitUntil(() -> election.getVote().getId() == ensemble.getPeer(2).getMyId());
      ensemble.stop(2);
      Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(2));
      ensemble.start(2);
      Ensemble.waitUntil(
          () -> ensemble.getPeer(0).updateElection(List.of()).getDelayReason().contains("lacks"));
      ensemble.startServer(0);
      ensemble.start(1);

      assertThat(ensemble.acquireTerm().entries()).containsKey("key");
    }
  }
}
