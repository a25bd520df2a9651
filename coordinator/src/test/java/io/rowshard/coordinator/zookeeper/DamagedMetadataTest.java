package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entry changes on one member in a way that ZooKeeper's checksums do not detect. */
class DamagedMetadataTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  @TempDir Path directory;
  private Ensemble ensemble;
  private Activation activation;
  private int leaderIndex;

  @BeforeEach
  void commitEntry() throws Exception {
    ensemble = new Ensemble(directory);
    ensemble.commit(ensemble.createCluster(), List.of(new Write("key", VALUE)));
    activation = ensemble.acquireTerm();
    ensemble.waitForReplicas(activation.entries(), 0, 1, 2);
    leaderIndex = ensemble.waitForLeader();
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void damagedLeaderStartsNoTermAndIsRepairedByItsSuccessor() throws Exception {
    damageMemory(leaderIndex);

    assertThatThrownBy(ensemble::acquireTerm).hasMessageContaining("was committed with them");

    assertAllReplicasRecover();
  }

  @Test
  void damagedLeaderDoesNotPassItsStateToAnEmptyMember() throws Exception {
    int followerIndex = (leaderIndex + 1) % 3;
    ensemble.stop(followerIndex);
    Ensemble.deleteDirectory(ensemble.getDirectory(followerIndex));
    damageMemory(leaderIndex);

    ensemble.start(followerIndex);

    assertAllReplicasRecover();
  }

  @Test
  void damageDuringATermDoesNotEnterTheCommittedDigest() throws Exception {
    damageMemory(leaderIndex);
    ensemble.commit(activation, List.of(new Write("key", VALUE)));

    ensemble.restartOnly(0, 1, 2);

    assertAllReplicasRecover();
  }

  @Test
  void damagedDiskWithTheHighestZxidIsReplaced() throws Exception {
    damageMemory(leaderIndex);
    ensemble.getDatabase(leaderIndex).setlastProcessedZxid(ZxidUtils.makeZxid(1000, 1));
    ensemble.saveSnapshot(leaderIndex);

    ensemble.restartOnly(0, 1, 2);
    assertAllReplicasRecover();

    ensemble.stop(0, 1, 2);
    ensemble.start(leaderIndex);
    assertThat(ensemble.readReplica(leaderIndex)).isEqualTo(activation.entries());
  }

  @Test
  void damagedMembersDoNotFormANewCluster() throws Exception {
    for (int index = 0; index < 3; index++) {
      damageMemory(index);
      ensemble.saveSnapshot(index);
    }
    ensemble.stop(0, 1, 2);

    ensemble.start(0, 1, 2);

    ensemble.assertNoQuorumForms();
  }

  private void damageMemory(int index) throws Exception {
    ensemble
        .getDatabase(index)
        .getDataTree()
        .setData(MetadataTree.toPath("key"), new byte[1], 0, 0, 0);
  }

  private void assertAllReplicasRecover() throws Exception {
    ensemble.waitForReplicas(activation.entries(), 0, 1, 2);
    ensemble.waitUntilJoined(0, 1, 2);
    assertThat(ensemble.acquireTerm().entries()).isEqualTo(activation.entries());
  }
}
