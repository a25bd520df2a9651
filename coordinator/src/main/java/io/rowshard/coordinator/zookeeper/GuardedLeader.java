package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;

/** A leader that proposes a unique epoch, and detects that it has no voters or sends no pings. */
final class GuardedLeader extends Leader {
  private static final long FOLLOWER_CONNECT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  private final QuorumPeer peer;
  private final Object waitLock = new Object();
  private boolean waiting; // Guarded by waitLock, like waitStartNanos.
  private long waitStartNanos;
  private int lastTick = -1; // Confined to the event loop, like missedTickCount.
  private int missedTickCount;
  private volatile boolean resigned;

  GuardedLeader(QuorumPeer peer, LeaderZooKeeperServer server) throws IOException {
    super(peer, server);
    this.peer = peer;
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
}
