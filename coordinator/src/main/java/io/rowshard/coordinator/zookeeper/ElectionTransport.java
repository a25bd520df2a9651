package io.rowshard.coordinator.zookeeper;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ElectionMessage;
import io.rowshard.protocol.proto.MemberSummary;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a {@link MemberSummary} with each election message, and discards the messages of members
 * that hold another cluster's metadata, or whose release lacks the cluster version. Such a member
 * never learns of a leader, and gets no vote.
 *
 * <p>It also keeps a leader that cannot lead out of the election: one that has resigned sends
 * nothing, and the messages of one that this member has just lost are delayed.
 */
final class ElectionTransport extends QuorumCnxManager {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionTransport.class);
  private static final int HANDSHAKE_THREAD_COUNT = 20;

  /** ZooKeeper's public methods take and return messages, but their content has no accessor. */
  private static final VarHandle MESSAGE_BUFFER = findMessageBuffer();

  /** The member for which the connection of a message was opened. */
  private static final Field MESSAGE_SOURCE_ID =
      ZooKeeperInternals.findField(Message.class.getName(), "sid");

  private static final Method HANDLE_CONNECTION =
      ZooKeeperInternals.findMethod(
          QuorumCnxManager.class, "handleConnection", Socket.class, DataInputStream.class);

  private static final ThreadFactory CALLER_THREADS =
      new ThreadFactoryBuilder().setNameFormat("election-accept").setDaemon(true).build();

  private final GuardedQuorumPeer peer;
  private final Map<Long, MemberSummary> peerSummaries;
  private final Consumer<IOException> failureHandler;
  private final Map<Long, ByteString> sentVotes = new HashMap<>(); // Its lock keeps sends in order.
  private final ElectionConnectionMonitor connectionMonitor = new ElectionConnectionMonitor(this);

  // The remaining fields are confined to the thread that receives.
  private final Map<Long, ByteString> receivedNotifications = new HashMap<>();
  private boolean failed;

  /** A former leader's latest message. ZooKeeper may never repeat it, so it is not discarded. */
  private @Nullable Message delayedMessage;

  private long delayedSenderId;

  /**
   * Stores each other member's latest summary in {@code peerSummaries}. Calls {@code
   * failureHandler} if a quorum of them belongs to another cluster than this member's directory.
   */
  ElectionTransport(
      GuardedQuorumPeer peer,
      Map<Long, MemberSummary> peerSummaries,
      Consumer<IOException> failureHandler) {
    // The last argument only moves each handshake off the accepting thread, so that one idle
    // connection cannot delay an election.
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        HANDSHAKE_THREAD_COUNT,
        true);
    this.peer = peer;
    this.peerSummaries = peerSummaries;
    this.failureHandler = failureHandler;
  }

  ElectionConnectionMonitor getConnectionMonitor() {
    return connectionMonitor;
  }

  private static VarHandle findMessageBuffer() {
    try {
      return MethodHandles.privateLookupIn(Message.class, MethodHandles.lookup())
          .findVarHandle(Message.class, "buffer", ByteBuffer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of ZooKeeper has no field Message.buffer", e);
    }
  }

  /** Each caller gets a thread, so that idle ones cannot fill the pool that opens connections. */
  @Override
  public void receiveConnectionAsync(Socket socket) {
    CALLER_THREADS.newThread(() -> receiveConnection(socket)).start();
  }

  @Override
  public void receiveConnection(Socket socket) {
    try {
      BufferedInputStream input = new BufferedInputStream(socket.getInputStream());
      if (CallerFilter.isVoter(peer, socket, input)) {
        HANDLE_CONNECTION.invoke(this, socket, new DataInputStream(input));
        return;
      }
    } catch (IOException e) {
      LOG.debug("The election connection {} has closed", socket, e);
    } catch (ReflectiveOperationException e) {
      LOG.warn("Cannot accept the election connection {}", socket, e);
    }
    ElectionConnectionMonitor.resetConnection(socket);
  }

  @Override
  public void toSend(Long memberId, ByteBuffer buffer) {
    ByteString notification = ByteString.copyFrom(buffer.clear());
    synchronized (sentVotes) {
      if (peer.getPeerState() == ServerState.LOOKING) {
        sentVotes.put(memberId, notification);
      } else {
        sentVotes.remove(memberId);
      }
      sendNotification(memberId, notification);
    }
  }

  /**
   * Answers a member whose vote has changed, because it may have received this member's while it
   * still followed. ZooKeeper repeats a vote only after a silence, which that member's repetitions
   * prevent.
   */
  private void repeatVote(long memberId) {
    synchronized (sentVotes) {
      ByteString vote = sentVotes.get(memberId);
      if (vote != null && peer.getPeerState() == ServerState.LOOKING) {
        sendNotification(memberId, vote);
      }
    }
  }

  private void sendNotification(long memberId, ByteString notification) {
    if (peer.hasResigned()) {
      return;
    }
    ElectionMessage message =
        ElectionMessage.newBuilder()
            .setSenderId(peer.getMyId())
            .setSummary(
                peer.getSummary().toBuilder()
                    .setMaxClusterVersion(ClusterVersion.LATEST.getNumber()))
            .setNotification(notification)
            .build();
    super.toSend(memberId, ByteBuffer.wrap(message.toByteArray()));
  }

  @Override
  public @Nullable Message pollRecvQueue(long timeout, TimeUnit unit) throws InterruptedException {
    Message delayed = delayedMessage;
    if (delayed != null && !peer.isFormerLeader(delayedSenderId)) {
      delayedMessage = null;
      return delayed;
    }
    Message received =
        delayed == null
            ? super.pollRecvQueue(timeout, unit)
            : super.pollRecvQueue(peer.getTickTime(), TimeUnit.MILLISECONDS);
    if (received == null) {
      return null;
    }
    ElectionMessage message;
    try {
      message = ElectionMessage.parseFrom(((ByteBuffer) MESSAGE_BUFFER.get(received)).clear());
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("Ignoring an invalid election message: {}", e.getMessage());
      return null;
    }
    long senderId = message.getSenderId();
    long expectedId = (Long) ZooKeeperInternals.readField(MESSAGE_SOURCE_ID, received);
    if (senderId != expectedId) {
      // ZooKeeper would count the vote for the expected member, and so count the sender's twice.
      LOG.debug("The address of index={} leads to index={}", expectedId - 1, senderId - 1);
      connectionMonitor.closeConnection(expectedId);
      return null;
    }
    ByteString notification = message.getNotification();
    if (senderId != peer.getMyId()) {
      if (!admitMessage(message)) {
        return null;
      }
      if (!notification.equals(receivedNotifications.put(senderId, notification))) {
        repeatVote(senderId);
      }
    }
    MESSAGE_BUFFER.set(received, ByteBuffer.wrap(notification.toByteArray()));
    if (senderId == delayedSenderId) {
      delayedMessage = null;
    }
    if (peer.isFormerLeader(senderId)) {
      delayedMessage = received;
      delayedSenderId = senderId;
      return null;
    }
    return received;
  }

  private boolean admitMessage(ElectionMessage message) {
    long senderId = message.getSenderId();
    if (!peer.getView().containsKey(senderId)) {
      return false;
    }
    connectionMonitor.recordMessage(senderId);
    MemberSummary own = peer.getSummary();
    MemberSummary sender = message.getSummary();
    MemberSummary previous = peerSummaries.put(senderId, sender);
    ClusterVersion supported = ClusterVersion.fromNumber(sender.getMaxClusterVersion());
    if (!supported.isAtLeast(ClusterVersion.fromNumber(own.getClusterVersion()))) {
      if (!sender.equals(previous)) {
        LOG.error(
            "Ignoring the coordinator with index={}: the cluster has been finalized at cluster"
                + " version {}, but its release supports only version {}; start it with the newer"
                + " release",
            senderId - 1,
            own.getClusterVersion(),
            supported.getNumber());
      }
      return false;
    }
    boolean hasNotification = !message.getNotification().isEmpty();
    if (!own.getClusterIdCommitted()
        || !sender.getClusterIdCommitted()
        || own.getClusterId().equals(sender.getClusterId())) {
      return hasNotification;
    }
    if (hasNotification) {
      // Members of a quorum send only replies, and the sender must learn why it cannot join.
      sendNotification(senderId, ByteString.EMPTY);
    }
    if (previous == null || !previous.getClusterId().equals(sender.getClusterId())) {
      LOG.error(
          "Ignoring the coordinator with index={}: its directory has cluster_id={}, but this"
              + " coordinator's has cluster_id={}",
          senderId - 1,
          sender.getClusterId(),
          own.getClusterId());
    }
    if (sender.getLeadingEpoch() > 0 && !failed) {
      failed = true;
      failureHandler.accept(
          new IOException(
              "the directory %s belongs to cluster_id=%s, but the other coordinators have cluster_id=%s; start this coordinator on its own directory or on an empty one"
                  .formatted(
                      peer.getTxnFactory().getSnapDir().getParent(),
                      own.getClusterId(),
                      sender.getClusterId())));
    }
    return false;
  }
}
