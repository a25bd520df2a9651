package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.QuorumPeer.ZabState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperStoreTest {
  private static final ByteString OLD = ByteString.copyFromUtf8("old");
  private static final ByteString NEW = ByteString.copyFromUtf8("new");

  @TempDir Path directory;
  private Ensemble ensemble;

  @BeforeEach
  void startEnsemble() throws Exception {
    ensemble = new Ensemble(directory);
    ensemble.start(0, 1, 2);
    ensemble.waitUntilJoined(0, 1, 2);
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void onlyTheLatestTermCommitsAndItsBatchesSurviveTheLeader() throws Exception {
    Activation first = ensemble.acquireTerm();
    long firstVersion = ensemble.commit(first, List.of(new Write("a", OLD), new Write("b", OLD)));
    Activation second = ensemble.acquireTerm();
    assertThatThrownBy(() -> ensemble.commit(first, List.of(new Write("c", OLD))))
        .hasCauseInstanceOf(IOException.class);
    long secondVersion =
        ensemble.commit(
            second, List.of(new Write("a", NEW), new Write("b", null), new Write("absent", null)));

    ensemble.stop(ensemble.waitForLeader());
    Activation third = ensemble.acquireTerm();

    assertThat(second.version()).isEqualTo(firstVersion).isLessThan(secondVersion);
    assertThat(third.version()).isEqualTo(secondVersion);
    assertThat(third.entries()).isEqualTo(Map.of("a", NEW));
  }

  @Test
  void termListsTheMembersThatDoNotFollow() throws Exception {
    MetadataStore.Term term = ensemble.acquireTerm().term();
    int followerIndex = (ensemble.waitForLeader() + 1) % 3;
    assertThat(term.listMissingMembers()).isEmpty();

    ensemble.stop(followerIndex);
    Ensemble.waitUntil(() -> term.listMissingMembers().equals(List.of(followerIndex)));

    ensemble.start(followerIndex);
    Ensemble.waitUntil(() -> term.listMissingMembers().isEmpty());
  }

  @Test
  void termEndsWhenTheQuorumIsLost() throws Exception {
    Activation activation = ensemble.acquireTerm();
    int leaderIndex = ensemble.waitForLeader();
    ensemble.stop((leaderIndex + 1) % 3, (leaderIndex + 2) % 3);
    Ensemble.waitUntil(() -> activation.term().getEndFuture().isDone());
    assertThat(ensemble.hasQuorum()).isFalse();
  }

  @Test
  void followersReplaceALeaderThatSendsNoPing() throws Exception {
    int leaderIndex = ensemble.waitForLeader();
    GuardedQuorumPeer first = ensemble.getPeer((leaderIndex + 1) % 3);
    GuardedQuorumPeer second = ensemble.getPeer((leaderIndex + 2) % 3);
    assertThat(first.follower.getSocket().getSoTimeout()).isEqualTo(750);

    // The leader's thread takes this monitor before each round of pings.
    Object leader = ensemble.getPeer(leaderIndex).leader;
    synchronized (leader) {
      Ensemble.waitUntil(() -> first.isLeading() || second.isLeading());
    }
  }

  @Test
  void leaderThatSendsNoPingEndsItsTermAndRejoins() throws Exception {
    Activation activation = ensemble.acquireTerm();
    int leaderIndex = ensemble.waitForLeader();
    GuardedQuorumPeer silentPeer = ensemble.getPeer(leaderIndex);

    Object leader = silentPeer.leader;
    synchronized (leader) {
      Ensemble.waitUntil(() -> activation.term().getEndFuture().isDone());
      assertThat(silentPeer.isLeading()).isFalse();
      ensemble.commit(ensemble.acquireTerm(), List.of(new Write("a", NEW)));
    }

    ensemble.waitForReplicas(Map.of("a", NEW), leaderIndex);
  }

  /** The leader still answers votes, and would win each election by its zxid or its ID. */
  @Test
  void followersReplaceALeaderWhoseReplicationPortIsSilent() throws Exception {
    ensemble.acquireTerm();
    int leaderIndex = ensemble.waitForLeader();
    GuardedQuorumPeer first = ensemble.getPeer((leaderIndex + 1) % 3);
    GuardedQuorumPeer second = ensemble.getPeer((leaderIndex + 2) % 3);

    // This port accepts connections, and reads nothing.
    try (ServerSocket silentPort = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      for (GuardedQuorumPeer peer : List.of(first, second)) {
        peer.getView().get(leaderIndex + 1L).addr =
            new MultipleAddresses((InetSocketAddress) silentPort.getLocalSocketAddress());
      }
      Duration synchronizationTimeout =
          Duration.ofMillis(
              (long) ensemble.getPeer(leaderIndex).getInitLimit() * first.getTickTime());
      Stopwatch stopwatch = Stopwatch.createStarted();
      first.follower.getSocket().close();
      Ensemble.waitUntil(() -> first.getZabState() == ZabState.DISCOVERY);
      second.follower.getSocket().close();

      Ensemble.waitUntil(() -> first.isLeading() || second.isLeading());
      assertThat(stopwatch.elapsed()).isLessThan(synchronizationTimeout);
    }
  }

  @Test
  @SuppressWarnings("try") // The client's close method is interruptible.
  void termDoesNotStartFromAReplacedTree() throws Exception {
    ensemble.commit(ensemble.acquireTerm(), List.of(new Write("a", OLD)));
    int followerIndex = (ensemble.waitForLeader() + 1) % 3;
    ensemble.waitForReplicas(Map.of("a", OLD), followerIndex);
    MetadataTree oldTree = ensemble.getDatabase(followerIndex).getMetadataTree();
    ensemble.stop(followerIndex);
    ensemble.commit(ensemble.acquireTerm(), List.of(new Write("a", NEW)));

    try (ZooKeeper client =
        ensemble.getStore(ensemble.waitForLeader()).getZooKeeper().openSession()) {
      assertThatThrownBy(
              () ->
                  ZooKeeperSession.claimTerm(client, () -> oldTree, 1 << 20)
                      .recoverEntries(MetadataDigest.Verification.verifyNodes(Map.of())))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("local database");
    }

    assertThat(ensemble.acquireTerm().entries()).isEqualTo(Map.of("a", NEW));
  }

  @Test
  void winnerWithoutFollowersDoesNotWaitForTheSynchronizationTimeout() throws Exception {
    ensemble.stop(0, 1, 2);
    ensemble.start(0);
    GuardedQuorumPeer peer = ensemble.getPeer(0);
    Stopwatch stopwatch = Stopwatch.createStarted();

    peer.setPeerState(ServerState.LEADING);
    Ensemble.waitUntil(() -> peer.getPeerState() == ServerState.LOOKING);

    assertThat(stopwatch.elapsed())
        .isLessThan(Duration.ofMillis((long) peer.getInitLimit() * peer.getTickTime()));
  }

  @Test
  void batchFarAboveTheTransactionLimitSurvivesARestartOfEveryMember() throws Exception {
    List<Write> writes = new ArrayList<>(createWrites(60_000, ByteString.copyFrom(new byte[200])));
    writes.add(
        3000, new Write("largest", ByteString.copyFrom(new byte[MetadataStore.MAX_VALUE_BYTES])));
    long version = ensemble.commit(ensemble.acquireTerm(), writes);

    ensemble.stop(0, 1, 2);
    ensemble.start(0, 1, 2);
    Activation activation = ensemble.acquireTerm();

    assertThat(activation.version()).isEqualTo(version);
    assertThat(activation.entries().size()).isEqualTo(writes.size());
    assertThat(writes)
        .allMatch(write -> write.value().equals(activation.entries().get(write.key())));
  }

  private static List<Write> createWrites(int count, ByteString value) {
    return IntStream.range(0, count).mapToObj(index -> new Write("range-" + index, value)).toList();
  }

  @Test
  @SuppressWarnings("try") // The client's close method is interruptible.
  void stagedBatchIsAtomicWhereverItIsInterrupted() throws Exception {
    EmbeddedZooKeeper leader = ensemble.getStore(ensemble.waitForLeader()).getZooKeeper();
    ByteString padding = ByteString.copyFrom(new byte[100 << 10]);
    ensemble.commit(ensemble.acquireTerm(), createWrites(15, OLD));
    List<Boolean> outcomes = new ArrayList<>();
    // Three chunks take eight transactions: three to stage, the marker, three to apply, its
    // removal.
    for (int transactionCount = 0; transactionCount < 8; transactionCount++) {
      ByteString value = ByteString.copyFromUtf8("value-" + transactionCount).concat(padding);
      try (FailingClient client = new FailingClient(leader)) {
        ZooKeeperSession session =
            ZooKeeperSession.claimTerm(
                client, leader.getPeer().getDatabase()::getMetadataTree, 5 * padding.size());
        session.recoverEntries(MetadataDigest.Verification.verifyNodes(Map.of()));
        client.remainingCount = transactionCount;
        assertThatThrownBy(() -> session.commit(createWrites(15, value)))
            .isInstanceOf(KeeperException.class);
      }
      Activation activation = ensemble.acquireTerm();
      activation.term().close();
      assertThat(Set.copyOf(activation.entries().values()).size()).isOne();
      outcomes.add(activation.entries().get("range-0").equals(value));
    }
    assertThat(outcomes).containsExactly(false, false, false, false, true, true, true, true);
  }

  /** Loses its connection after a number of transactions. */
  @SuppressWarnings("try")
  private static final class FailingClient extends ZooKeeper {
    int remainingCount = Integer.MAX_VALUE;

    FailingClient(EmbeddedZooKeeper member) throws IOException {
      super(member.getClientAddress().toString(), 30_000, event -> {});
    }

    @Override
    public List<OpResult> multi(Iterable<Op> operations)
        throws InterruptedException, KeeperException {
      if (remainingCount-- <= 0) {
        throw new KeeperException.ConnectionLossException();
      }
      return super.multi(operations);
    }
  }
}
