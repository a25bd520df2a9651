package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The leader and one follower commit a batch, and only a server that joined with it acts on it.
 * Then the leader stops, and the follower's disk is restored to an earlier state of the same epoch.
 */
class UnknownServerTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("committed");

  @TempDir Path directory;
  private Ensemble ensemble;
  private int currentIndex;
  private int[] staleIndexes;
  private long lostVersion;

  @BeforeEach
  void restoreFollower() throws Exception {
    ensemble = new Ensemble(directory);
    Activation activation = ensemble.createCluster();
    currentIndex = ensemble.waitForLeader();
    int restoredIndex = (currentIndex + 1) % 3;
    staleIndexes = new int[] {restoredIndex, (currentIndex + 2) % 3};
    ensemble.stop(staleIndexes[1]);
    ensemble.commit(activation, List.of(new Write("earlier", VALUE)));
    Ensemble.copyDirectory(ensemble.getDirectory(restoredIndex), directory.resolve("backup"));
    lostVersion = ensemble.commit(activation, List.of(new Write("key", VALUE)));
    ensemble.stop(0, 1, 2);
    Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(restoredIndex));
    ensemble.configOverrides = UnaryOperator.identity();
    ensemble.start(staleIndexes);
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void requestToAStandbyPreventsTheElection() throws Exception {
    long retryCycleNanos =
        CoordinatorConfig.builder(0, ensemble.listMemberAddresses())
            .build()
            .serverRetryCycleNanos();
    Thread.sleep(750); // The server first waits for a heartbeat to the stopped leader.
    assertThat(ensemble.hasQuorum()).isFalse();
    ensemble.reportVersion(lostVersion, staleIndexes[0]);
    long cycleEndNanos = System.nanoTime() + retryCycleNanos;
    Ensemble.waitUntil(() -> ensemble.hasQuorum() || System.nanoTime() > cycleEndNanos);

    assertNoQuorumUntilCurrentMemberReturns();
  }

  @Test
  void requestEndsATermWithHigherVersionsAndNoOtherStarts() throws Exception {
    Activation stale = ensemble.acquireTerm();
    assertThat(ensemble.commit(stale, List.of(new Write("other", VALUE))))
        .isGreaterThan(lostVersion);

    ensemble.reportVersion(lostVersion, staleIndexes);

    assertThat(stale.term().getEndFuture()).isDone();
    Ensemble.waitUntil(() -> !ensemble.hasQuorum());
    assertNoQuorumUntilCurrentMemberReturns();
  }

  private void assertNoQuorumUntilCurrentMemberReturns() throws Exception {
    ensemble.assertNoQuorumForms();
    ensemble.start(currentIndex);
    ensemble.reportVersion(lostVersion, 0, 1, 2);
    Activation activation = ensemble.acquireTerm();
    assertThat(activation.entries()).containsEntry("key", VALUE).doesNotContainKey("other");
    ensemble.waitForReplicas(activation.entries(), 0, 1, 2);
  }
}
