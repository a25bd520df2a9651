package io.rowshard.coordinator.zookeeper;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.proto.ElectionMessage;
import io.rowshard.protocol.proto.MemberSummary;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a {@link MemberSummary} with each election message, and discards the messages of members
 * that hold another cluster's metadata. Such a member never learns of a leader, and gets no vote.
 */
final class ElectionTransport extends QuorumCnxManager {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionTransport.class);
  private static final int HANDSHAKE_THREAD_COUNT = 20;

  /** ZooKeeper's public methods take and return messages, but their content has no accessor. */
  private static final VarHandle MESSAGE_BUFFER = findMessageBuffer();

  private final QuorumPeer peer;
  private final Supplier<MemberSummary> summarySupplier;
  private final Map<Long, MemberSummary> peerSummaries;
  private final Consumer<IOException> failureHandler;
  private boolean failed;

  /**
   * Stores each other member's latest summary in {@code peerSummaries}. Calls {@code
   * failureHandler} if a quorum of them belongs to another cluster than this member's directory.
   */
  ElectionTransport(
      QuorumPeer peer,
      Supplier<MemberSummary> summarySupplier,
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
    this.summarySupplier = summarySupplier;
    this.peerSummaries = peerSummaries;
    this.failureHandler = failureHandler;
  }

  private static VarHandle findMessageBuffer() {
    try {
      return MethodHandles.privateLookupIn(Message.class, MethodHandles.lookup())
          .findVarHandle(Message.class, "buffer", ByteBuffer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of ZooKeeper has no field Message.buffer", e);
    }
  }

  @Override
  public void toSend(Long memberId, ByteBuffer notification) {
    ElectionMessage message =
        ElectionMessage.newBuilder()
            .setSenderId(peer.getMyId())
            .setSummary(summarySupplier.get())
            .setNotification(ByteString.copyFrom(notification.clear()))
            .build();
    super.toSend(memberId, ByteBuffer.wrap(message.toByteArray()));
  }

  @Override
  public @Nullable Message pollRecvQueue(long timeout, TimeUnit unit) throws InterruptedException {
    Message received = super.pollRecvQueue(timeout, unit);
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
    if (message.getSenderId() != peer.getMyId() && !admitMessage(message)) {
      return null;
    }
    MESSAGE_BUFFER.set(received, ByteBuffer.wrap(message.getNotification().toByteArray()));
    return received;
  }

  private boolean admitMessage(ElectionMessage message) {
    long senderId = message.getSenderId();
    if (!peer.getView().containsKey(senderId)) {
      return false;
    }
    MemberSummary own = summarySupplier.get();
    MemberSummary sender = message.getSummary();
    MemberSummary previous = peerSummaries.put(senderId, sender);
    boolean hasNotification = !message.getNotification().isEmpty();
    if (!own.getClusterIdCommitted()
        || !sender.getClusterIdCommitted()
        || own.getClusterId().equals(sender.getClusterId())) {
      return hasNotification;
    }
    if (hasNotification) {
      // Members of a quorum send only replies, and the sender must learn why it cannot join.
      toSend(senderId, ByteBuffer.allocate(0));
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
