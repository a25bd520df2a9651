package io.rowshard.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader that proposes a unique epoch, tracks what each member has synced, and bounds what it
 * queues for a follower. It detects that it has no voters, sends no pings or syncs no transaction.
 */
final class GuardedLeader extends Leader {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedLeader.class);
  private static final long FOLLOWER_CONNECT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  private static final Field LEARNER_INPUT =
      ZooKeeperInternals.findField(LearnerHandler.class.getName(), "bufferedInput");

  /** Closes a connection and ends its thread. ZooKeeper would log an exception as an error. */
  private static final class UnknownCallerError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final QuorumPeer peer;
  private final long maxQueuedBytes;

  /** The last transaction that each member has synced, by ID. */
  private final Map<Long, Long> syncedZxids = new ConcurrentHashMap<>();

  private final Object waitLock = new Object();
  private boolean waiting; // Guarded by waitLock, like waitStartNanos.
  private long waitStartNanos;
  private int lastTick = -1; // Confined to the event loop, like the next three fields.
  private int missedTickCount;
  private long awaitedZxid;
  private int logLagTickCount;
  private volatile boolean resigned;

  GuardedLeader(QuorumPeer peer, LeaderZooKeeperServer server, long maxQueuedBytes)
      throws IOException {
    super(peer, server);
    this.peer = peer;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  // The leader's thread and each follower's thread call these three methods, with their own ID.

  @Override
  public long getEpochToPropose(long memberId, long acceptedEpoch)
      throws InterruptedException, IOException {
    setWaiting(memberId, true);
    try {
      // ZooKeeper proposes the successor of the highest argument.
      return super.getEpochToPropose(
          memberId,
          memberId == peer.getMyId() ? acceptedEpoch : selectEpoch(memberId, acceptedEpoch) - 1);
    } finally {
      setWaiting(memberId, false);
    }
  }

  @Override
  public void waitForEpochAck(long memberId, StateSummary state)
      throws IOException, InterruptedException {
    setWaiting(memberId, true);
    try {
      super.waitForEpochAck(memberId, state);
    } finally {
      setWaiting(memberId, false);
    }
  }

  @Override
  public void waitForNewLeaderAck(long memberId, long zxid) throws InterruptedException {
    setWaiting(memberId, true);
    try {
      super.waitForNewLeaderAck(memberId, zxid);
    } finally {
      setWaiting(memberId, false);
    }
  }

  private void setWaiting(long memberId, boolean value) {
    if (memberId != peer.getMyId()) {
      return;
    }
    synchronized (waitLock) {
      if (!value && !waiting) {
        Thread.interrupted(); // The interrupt below may have arrived after the wait had ended.
      }
      waiting = value;
      waitStartNanos = System.nanoTime();
    }
  }

  /**
   * Ends a wait for followers that are not connected. ZooKeeper would keep this member out of
   * elections for as long as it allows for the transfer of a snapshot. Called periodically.
   */
  void endWaitWithoutQuorum() {
    boolean quorumConnected = getLearners().size() + 1 > peer.getView().size() / 2;
    synchronized (waitLock) {
      if (waiting
          && !quorumConnected
          && System.nanoTime() - waitStartNanos > FOLLOWER_CONNECT_TIMEOUT_NANOS) {
        waiting = false;
        peer.interrupt();
      }
    }
  }

  /** Returns for how many calls the loop that sends pings has not advanced. Called once a tick. */
  int countMissedTicks() {
    int tick = peer.getTick();
    missedTickCount = tick == lastTick ? missedTickCount + 1 : 0;
    lastTick = tick;
    return missedTickCount;
  }

  /**
   * Returns for how many calls this member's log has lacked a transaction that a quorum of its
   * followers has. ZooKeeper commits without the leader's log, and applies no timeout to it. Called
   * once a tick.
   */
  int countLogLagTicks() {
    if (getSyncedZxid(peer.getMyId()) < awaitedZxid) {
      return ++logLagTickCount;
    }
    awaitedZxid =
        peer.getView().keySet().stream()
            .filter(memberId -> memberId != peer.getMyId())
            .map(this::getSyncedZxid)
            .sorted(Comparator.reverseOrder())
            .toList()
            .get(peer.getView().size() / 2);
    logLagTickCount = 0;
    return 0;
  }

  @Override
  public synchronized void processAck(long memberId, long zxid, @Nullable SocketAddress address) {
    // The zxid that starts an epoch names no transaction, and only followers acknowledge it.
    if (ZxidUtils.getCounterFromZxid(zxid) != 0) {
      syncedZxids.merge(memberId, zxid, Math::max);
    }
    super.processAck(memberId, zxid, address);
  }

  /** Returns the last transaction of this epoch that a member has acknowledged, or 0. */
  long getSyncedZxid(long memberId) {
    return syncedZxids.getOrDefault(memberId, 0L);
  }

  /**
   * Returns whether a member is this one, or is connected and has stored its state. ZooKeeper
   * forwards to a follower before it sends the snapshot, but counts its packets only afterwards.
   */
  boolean isMemberSynchronized(long memberId) {
    return memberId == peer.getMyId()
        || getForwardingFollowers().stream()
            .anyMatch(
                follower ->
                    getAttribute(follower, "sid") == memberId
                        && getAttribute(follower, "packets_received") > 0);
  }

  /** Runs on each accepted connection's own thread, before ZooKeeper reads from it. */
  @Override
  public void addLearnerHandler(LearnerHandler follower) {
    try {
      // Without a linger time, closing a TLS socket would not end a blocked write.
      follower.getSocket().setSoLinger(true, 0);
    } catch (SocketException e) {
      LOG.debug("The connection to the follower has closed, so its first read fails", e);
    }
    BufferedInputStream input =
        (BufferedInputStream) ZooKeeperInternals.readField(LEARNER_INPUT, follower);
    if (!CallerFilter.isFollower(peer, follower.getSocket(), input)) {
      follower.setUncaughtExceptionHandler((thread, failure) -> {});
      throw new UnknownCallerError();
    }
    super.addLearnerHandler(follower);
  }

  /** ZooKeeper's writes to a follower have no timeout, and its queue for them has no limit. */
  @Override
  public Proposal propose(Request request) throws XidRolloverException {
    for (LearnerHandler follower : getForwardingFollowers()) {
      long queuedBytes = getAttribute(follower, "queued_packets_size");
      if (queuedBytes > maxQueuedBytes) {
        LOG.warn(
            "Disconnecting the coordinator with index={}: queued_bytes={} exceeds the limit of {}",
            getAttribute(follower, "sid") - 1,
            queuedBytes,
            maxQueuedBytes);
        follower.shutdown();
      }
    }
    return super.propose(request);
  }

  private static long getAttribute(LearnerHandler follower, String name) {
    return (Long) requireNonNull(follower.getLearnerHandlerInfo().get(name), name);
  }

  void markResigned() {
    resigned = true;
  }

  boolean hasResigned() {
    return resigned;
  }

  /**
   * Returns an epoch that no other quorum has used, so that a zxid names one transaction. ZooKeeper
   * relies on the member that two quorums share, but that member's disk may be old. Here each pair
   * of a leader and a follower has its own residue class of epochs. Only the same pair could repeat
   * an epoch, and one of the two remembers it.
   */
  private long selectEpoch(long memberId, long acceptedEpoch) throws IOException {
    int memberCount = peer.getView().size();
    long pairIndex = (peer.getMyId() - 1) * memberCount + (memberId - 1);
    long minEpoch = Math.max(acceptedEpoch, peer.getAcceptedEpoch()) + 1;
    return minEpoch + Math.floorMod(pairIndex - minEpoch, memberCount * memberCount);
  }

  /** Returns the ID of the only member that can propose {@code epoch}. See {@link #selectEpoch}. */
  static long computeLeaderId(long epoch, int memberCount) {
    return epoch / memberCount % memberCount + 1;
  }
}
