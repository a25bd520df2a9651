package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignDirectoryTest {
  private static final long FOREIGN_EPOCH = 100_000;

  @Test
  void memberWithAHigherEpochOfAnotherClusterHasNoEffectAndSaysWhy(@TempDir Path directory)
      throws Exception {
    Path foreign = Ensemble.createForeignDirectory(directory.resolve("foreign"), FOREIGN_EPOCH);
    try (Ensemble ensemble = new Ensemble(directory)) {
      Map<String, ByteString> expected = ensemble.createCluster().entries();
      ensemble.stop(0, 1, 2);
      Ensemble.copyDirectory(foreign, ensemble.getDirectory(2));
      List<Path> foreignLogs = ensemble.listFiles(2, "log");

      ensemble.start(2, 1, 0);
      ensemble.waitUntilJoined(0, 1);

      assertThat(ensemble.acquireTerm().entries()).isEqualTo(expected);
      assertThat(ensemble.getPeer(0).getAcceptedEpoch()).isLessThan(FOREIGN_EPOCH);
      assertForeignMemberAborts(ensemble);
      // This time the others have a leader already.
      ensemble.start(2);
      assertForeignMemberAborts(ensemble);
      assertThat(ensemble.listFiles(2, "log")).isEqualTo(foreignLogs);
    }
  }

  private static void assertForeignMemberAborts(Ensemble ensemble) throws InterruptedException {
    Ensemble.waitUntil(() -> !ensemble.aborts.isEmpty());
    assertThat(ensemble.getStore(2).isInQuorum()).isFalse();
    ensemble.stop(2);
    assertThat(ensemble.aborts.remove())
        .hasMessageContainingAll(
            ensemble.getDirectory(2) + " belongs to cluster_id=foreign-cluster",
            "the other coordinators have cluster_id=test-cluster");
  }
}
