package io.rowshard.coordinator.zookeeper;

import static io.rowshard.coordinator.zookeeper.ZooKeeperInternals.findField;
import static io.rowshard.coordinator.zookeeper.ZooKeeperInternals.readField;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the election connections that deliver nothing during an election. ZooKeeper never replaces
 * an open one, so its votes would wait for TCP's retransmissions, which take up to 15 minutes.
 *
 * <p>Closing a working connection loses no vote: both ends repeat their last message on the next.
 */
final class ElectionConnectionMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionConnectionMonitor.class);
  private static final int SILENCE_TIMEOUT_TICKS = 8;
  private static final ThreadFactory CLOSING_THREADS =
      new ThreadFactoryBuilder().setNameFormat("election-close").setDaemon(true).build();

  // ZooKeeper's only public way to close a connection closes all, and waits for blocked writes.
  private static final Field SENDERS =
      findField(QuorumCnxManager.class.getName(), "senderWorkerMap");
  private static final Field SENDER_SOCKET =
      findField(QuorumCnxManager.class.getName() + "$SendWorker", "sock");

  private final QuorumCnxManager transport;

  /** The members that have sent a message since the last tick. */
  private final Set<Long> recentSenderIds = ConcurrentHashMap.newKeySet();

  /** The members that have sent a message since the latest election started. */
  private final Set<Long> electionSenderIds = ConcurrentHashMap.newKeySet();

  private Multiset<Socket> silentTickCounts = HashMultiset.create(); // Confined to the event loop.

  ElectionConnectionMonitor(QuorumCnxManager transport) {
    this.transport = transport;
  }

  void recordElectionStart() {
    electionSenderIds.clear();
  }

  void recordMessage(long senderId) {
    recentSenderIds.add(senderId);
    electionSenderIds.add(senderId);
  }

  /**
   * Called once a tick. The timeout of a member that missed a whole election outlasts it, because a
   * blocked write of a vote would also block that member's next connection.
   */
  void closeSilentConnections(boolean isElecting) {
    Multiset<Socket> previousCounts = silentTickCounts;
    silentTickCounts = HashMultiset.create();
    for (Map.Entry<?, ?> sender : getSenders().entrySet()) {
      Long memberId = (Long) sender.getKey();
      if (!recentSenderIds.remove(memberId)
          && (isElecting || !electionSenderIds.contains(memberId))) {
        Socket socket = (Socket) readField(SENDER_SOCKET, sender.getValue());
        silentTickCounts.setCount(socket, previousCounts.count(socket) + 1);
        if (silentTickCounts.count(socket) == SILENCE_TIMEOUT_TICKS) {
          CLOSING_THREADS.newThread(() -> resetConnection(socket)).start();
        }
      }
    }
  }

  /** Closes the connection that was opened for {@code memberId}, if there is one. */
  void closeConnection(long memberId) {
    Object sender = getSenders().get(memberId);
    if (sender != null) {
      Socket socket = (Socket) readField(SENDER_SOCKET, sender);
      CLOSING_THREADS.newThread(() -> resetConnection(socket)).start();
    }
  }

  private Map<?, ?> getSenders() {
    return (Map<?, ?>) readField(SENDERS, transport);
  }

  /** Without a linger time, TLS waits for a blocked write. Its own closing alert may block too. */
  static void resetConnection(Socket socket) {
    try (socket) {
      socket.setSoLinger(true, 0);
    } catch (IOException e) {
      LOG.debug("Cannot reset the election connection {}", socket, e);
    }
  }
}
