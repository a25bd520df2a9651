package io.rowshard.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's connection or disk stalls without an error. */
class StalledMemberTest {
  private static final int HEAP_BYTES = 64 << 20;
  private static final int VALUE_BYTES = 200 << 10;
  private static final List<Write> BATCH =
      List.of(new Write("key", ByteString.copyFrom(new byte[VALUE_BYTES])));

  @TempDir Path directory;
  private Ensemble ensemble;
  private Activation activation;
  private int leaderIndex;
  private int followerIndex;

  @BeforeEach
  void startEnsemble() throws Exception {
    ensemble = new Ensemble(directory);
    ensemble.configOverrides = builder -> builder.serverRetryCycleNanos(0).heapBytes(HEAP_BYTES);
    activation = ensemble.createCluster();
    leaderIndex = ensemble.waitForLeader();
    followerIndex = leaderIndex == 0 ? 1 : 0;
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void followersElectALeaderAlthoughTheirElectionConnectionDeliversNothing() throws Exception {
    int higherIndex = 3 - leaderIndex - followerIndex;
    QuorumCnxManager lowerTransport = getTransport(followerIndex);
    try (ServerSocket silentPort = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Socket silentSocket = new Socket()) {
      // Each follower's connection to the other is replaced with one that ends in this test.
      getTransport(higherIndex)
          .initiateConnection(
              new MultipleAddresses((InetSocketAddress) silentPort.getLocalSocketAddress()),
              followerIndex + 1L);
      Ensemble.waitUntil(() -> !lowerTransport.connectedToPeer(higherIndex + 1L));
      silentSocket.connect(ensemble.getPeer(followerIndex).getElectionAddress().getOne());
      ByteBuffer header =
          ByteBuffer.allocate(64)
              .putLong(QuorumCnxManager.PROTOCOL_VERSION_V2)
              .putLong(higherIndex + 1L);
      byte[] address = ("127.0.0.1:" + silentPort.getLocalPort()).getBytes(UTF_8);
      header.putInt(address.length).put(address);
      silentSocket.getOutputStream().write(header.array(), 0, header.position());
      Ensemble.waitUntil(() -> lowerTransport.connectedToPeer(higherIndex + 1L));

      ensemble.stop(leaderIndex);

      assertThat(ensemble.acquireTerm().entries()).isEqualTo(activation.entries());
    }
  }

  /** An SSLSocket's close method waits for a write that a lost peer has blocked. */
  @Test
  void leaderContinuesWhileTheCloseOfAFollowersSocketBlocks() throws Exception {
    LearnerHandler handler = findFollowerHandler().orElseThrow();
    Socket socket = handler.getSocket();
    CountDownLatch closeLatch = new CountDownLatch(1);
    getField(LearnerHandler.class, "sock")
        .set(
            handler,
            new Socket() {
              @Override
              public SocketAddress getRemoteSocketAddress() {
                return socket.getRemoteSocketAddress();
              }

              @Override
              public synchronized void close() throws IOException {
                Uninterruptibles.awaitUninterruptibly(closeLatch);
                socket.close();
              }
            });

    Object followerLog = getTransactionLog(followerIndex);
    synchronized (followerLog) {
      try {
        ensemble.commit(activation, BATCH);
        Ensemble.waitUntil(() -> findFollowerHandler().isEmpty());

        // The thread that closes the socket also advances the tick.
        GuardedQuorumPeer leader = ensemble.getPeer(leaderIndex);
        int tick = leader.getTick();
        Ensemble.waitUntil(() -> leader.getTick() > tick);
        ensemble.commit(activation, BATCH);
        assertThat(activation.term().getEndFuture()).isNotDone();
      } finally {
        closeLatch.countDown();
      }
    }
  }

  @Test
  void leaderWithAHungLogResignsAndIsReportedAsMissing() throws Exception {
    Activation successor;
    Object leaderLog = getTransactionLog(leaderIndex);
    synchronized (leaderLog) {
      ensemble.commit(activation, BATCH);

      Ensemble.waitUntil(
          () -> {
            reportStandbys(true);
            return activation.term().getEndFuture().isDone();
          });
      successor = ensemble.acquireTerm();
      assertThat(successor.entries()).containsKey("key");
      assertThat(successor.term().listMissingMembers()).containsExactly(leaderIndex);
    }

    Ensemble.waitUntil(() -> successor.term().listMissingMembers().isEmpty());
  }

  @Test
  void leaderWithAHungLogContinuesIfItsStandbysCannotReachEachOther() throws Exception {
    GuardedQuorumPeer leader = ensemble.getPeer(leaderIndex);
    Object leaderLog = getTransactionLog(leaderIndex);
    synchronized (leaderLog) {
      ensemble.commit(activation, BATCH);

      int endTick = leader.getTick() + 2 * leader.getSyncLimit();
      Ensemble.waitUntil(
          () -> {
            reportStandbys(false);
            return leader.getTick() > endTick || activation.term().getEndFuture().isDone();
          });

      assertThat(activation.term().getEndFuture()).isNotDone();
      ensemble.commit(activation, BATCH);
    }
  }

  @Test
  void followerIsMissingUntilItHasStoredTheSnapshot() throws Exception {
    Object serializedNode = getSerializedNode();
    synchronized (serializedNode) {
      restartFollowerOnEmptyDirectory();

      assertThat(activation.term().listMissingMembers()).containsExactly(followerIndex);
    }

    Ensemble.waitUntil(() -> activation.term().listMissingMembers().isEmpty());
    assertThat(ensemble.readReplica(followerIndex)).isEqualTo(activation.entries());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberLagsUntilItHasSyncedALaterBatch(boolean isLeader) throws Exception {
    int index = isLeader ? leaderIndex : followerIndex;
    long firstVersion = ensemble.commit(activation, BATCH);
    long secondVersion = ensemble.commit(activation, BATCH);
    Ensemble.waitUntil(() -> activation.term().listLaggingMembers(firstVersion).isEmpty());
    assertThat(activation.term().listLaggingMembers(secondVersion)).containsExactly(0, 1, 2);

    Object log = getTransactionLog(index);
    synchronized (log) {
      ensemble.commit(activation, BATCH);

      assertThat(activation.term().listLaggingMembers(secondVersion)).contains(index);
    }
  }

  @Test
  void leaderBoundsTheProposalsQueuedBehindAStalledSnapshot() throws Exception {
    Object serializedNode = getSerializedNode();
    synchronized (serializedNode) {
      LearnerHandler handler = restartFollowerOnEmptyDirectory();
      for (int index = 0; index < HEAP_BYTES / 4 / VALUE_BYTES; index++) {
        ensemble.commit(activation, BATCH);
      }

      assertThat(
              handler.getQueuedPackets().stream()
                  .mapToLong(packet -> packet.getData() == null ? 0 : packet.getData().length)
                  .sum())
          .isLessThanOrEqualTo(HEAP_BYTES / 8);
    }

    ensemble.waitUntilJoined(followerIndex);
    ensemble.waitForReplicas(ensemble.readReplica(leaderIndex), followerIndex);
  }

  /** Replaces the polls of {@link IsolationMonitor}, which an {@link Ensemble} does not run. */
  private void reportStandbys(boolean areConnected) {
    List<Address> addresses = ensemble.listMemberAddresses();
    CoordinatorReports reports = ensemble.getStore(leaderIndex).getReports();
    for (int index : List.of(followerIndex, 3 - leaderIndex - followerIndex)) {
      ElectionStatus.Builder status =
          ElectionStatus.newBuilder().addReachableVoters(addresses.get(leaderIndex).toString());
      if (areConnected) {
        status.addReachableVoters(addresses.get(3 - leaderIndex - index).toString());
      }
      ensemble
          .runtime
          .getEventLoop()
          .execute(() -> reports.addReport(addresses.get(index), status.build()));
    }
  }

  private LearnerHandler restartFollowerOnEmptyDirectory() throws Exception {
    ensemble.stop(followerIndex);
    Ensemble.waitUntil(() -> findFollowerHandler().isEmpty());
    Ensemble.deleteDirectory(ensemble.getDirectory(followerIndex));
    ensemble.start(followerIndex);
    Ensemble.waitUntil(() -> findFollowerHandler().isPresent());
    return findFollowerHandler().orElseThrow();
  }

  private Optional<LearnerHandler> findFollowerHandler() {
    return ensemble.getPeer(leaderIndex).leader.getForwardingFollowers().stream()
        .filter(handler -> handler.getLearnerHandlerInfo().get("sid").equals(followerIndex + 1L))
        .findAny();
  }

  /** Returns a node whose monitor the leader needs to send a snapshot, but not to commit. */
  private Object getSerializedNode() {
    return ensemble.getDatabase(leaderIndex).getNode("/zookeeper/quota");
  }

  /** Returns the object whose monitor a member needs to append to its log. */
  private Object getTransactionLog(int index) throws ReflectiveOperationException {
    return getField(FileTxnSnapLog.class, "txnLog").get(ensemble.getDatabase(index).getFiles());
  }

  private QuorumCnxManager getTransport(int index) {
    return ((FastLeaderElection) ensemble.getPeer(index).getElectionAlg()).getCnxManager();
  }

  private static Field getField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
