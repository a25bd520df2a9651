package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories after which ZooKeeper's own synchronization leaves a member with a wrong state. */
class SynchronizationTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  @TempDir Path directory;

  @Test
  void oldDiskCatchesUpWithALeaderThatOnceReceivedASnapshot() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      // ZooKeeper sends its log only while that is smaller than a third of the snapshot.
      commitEntries(ensemble, ensemble.createCluster(), "large", 300_000);
      ensemble.restartOnly(A, B, C);
      Activation activation = ensemble.acquireTerm();
      commitEntries(ensemble, activation, "before", 1);
      ensemble.waitForReplicas(ensemble.acquireTerm().entries(), A, B, C);
      ensemble.restartOnly(A, C);
      Ensemble.copyDirectory(ensemble.getDirectory(B), directory.resolve("backup"));
      ensemble.acquireTerm();
      ensemble.restartOnly(A, B);
      activation = ensemble.acquireTerm();
      commitEntries(ensemble, activation, "gap", 300_000);
      ensemble.start(C);
      ensemble.waitUntilJoined(C);
      commitEntries(ensemble, activation, "after", 1);
      ensemble.restartOnly(B, C);
      ensemble.acquireTerm();
      ensemble.restartOnly(A, C);
      assertThat(ensemble.waitForLeader()).isEqualTo(C);

      Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
      ensemble.start(B);
      ensemble.waitUntilJoined(B);

      assertThat(ensemble.readReplica(B).keySet())
          .contains("gap-0")
          .isEqualTo(ensemble.readReplica(C).keySet());
    }
  }

  private static void commitEntries(
      Ensemble ensemble, Activation activation, String prefix, int valueBytes) throws Exception {
    for (int index = 0; index < 20; index++) {
      Write write = new Write(prefix + "-" + index, ByteString.copyFrom(new byte[valueBytes]));
      ensemble.commit(activation, List.of(write));
    }
  }

  @Test
  void uncommittedBatchInASnapshotIsDiscardedForGood() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      Activation activation = ensemble.createCluster();
      ensemble.commit(activation, List.of(new Write("committed", VALUE)));
      Map<String, ByteString> expected = ensemble.readReplica(ensemble.waitForLeader());
      ensemble.waitForReplicas(expected, A, B, C);
      long committedZxid =
          ensemble.getDatabase(ensemble.waitForLeader()).getDataTreeLastProcessedZxid();
      ensemble.commit(activation, List.of(new Write("proposed", VALUE)));
      Ensemble.waitUntil(
          () -> ensemble.getDatabase(A).getDataTreeLastProcessedZxid() > committedZxid);
      // The files are left as if only A had logged that batch, and had then won an election.
      ensemble.saveSnapshot(A);
      ensemble.stop(A, B, C);
      for (int index : List.of(B, C)) {
        try (FileTxnLog log =
            new FileTxnLog(ensemble.getDirectory(index).resolve("version-2").toFile())) {
          log.truncate(committedZxid);
        }
      }
      ensemble.restartOnly(B, C);

      ensemble.start(A);
      ensemble.waitUntilJoined(A);

      assertThat(ensemble.readReplica(A)).isEqualTo(expected);
      ensemble.stop(A, B, C);
      ensemble.start(A);
      assertThat(ensemble.readReplica(A)).isEqualTo(expected);
    }
  }

  /** A and B pass more epochs than B, once restored, and C do later. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void higherEpochOfAnAbandonedBranchDoesNotWin(boolean leaderEstablished) throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      ensemble.stop(A, B, C);
      Ensemble.copyDirectory(ensemble.getDirectory(B), directory.resolve("backup"));
      long abandonedVersion = 0;
      for (int round = 0; round < 3; round++) {
        ensemble.restartOnly(A, B);
        abandonedVersion =
            ensemble.commit(ensemble.acquireTerm(), List.of(new Write("unused", VALUE)));
      }
      ensemble.stop(A, B);
      Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(B));
      ensemble.restartOnly(B, C);
      long version = ensemble.commit(ensemble.acquireTerm(), List.of(new Write("used", VALUE)));
      ensemble.publishVersion(version, 0);
      assertThat(version).isLessThan(abandonedVersion);

      if (leaderEstablished) {
        ensemble.start(A);
        ensemble.waitUntilJoined(A);
      }
      ensemble.restartOnly(A, C);

      assertThat(ensemble.acquireTerm().entries()).containsKey("used").doesNotContainKey("unused");
      assertThat(ensemble.readReplica(A)).isEqualTo(ensemble.readReplica(C));
    }
  }

  @Test
  void restoredMemberDoesNotRepeatAnEpochWithAnotherMember() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      ensemble.stop(A, B, C);
      Ensemble.copyDirectory(ensemble.getDirectory(C), directory.resolve("backup"));
      ensemble.restartOnly(A, C);
      long firstEpoch = ensemble.getPeer(C).getCurrentEpoch();
      ensemble.stop(A, C);

      Ensemble.copyDirectory(directory.resolve("backup"), ensemble.getDirectory(C));
      ensemble.restartOnly(B, C);

      assertThat(ensemble.getPeer(C).getCurrentEpoch()).isNotEqualTo(firstEpoch);
    }
  }
}
