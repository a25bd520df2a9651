package io.rowshard.coordinator.zookeeper;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.SyncedLearnerTracker;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A ZooKeeper member that does not trust its disk, which may be empty or an old copy.
 *
 * <p>Until it has synchronized with a leader, it accepts an election's result only if the other
 * members form a quorum without it, or if the servers' {@link VersionEvidence} shows that the
 * candidate lacks nothing. A candidate cannot lead without followers that accepted the result.
 */
final class GuardedQuorumPeer extends QuorumPeer {
  private static final int HANDSHAKE_THREAD_COUNT = 20;

  private final Supplier<VersionEvidence> evidenceSupplier;
  private final Runnable stateListener;
  private volatile boolean verified;

  /** {@code stateListener} runs on ZooKeeper's thread after each change of the protocol phase. */
  GuardedQuorumPeer(Supplier<VersionEvidence> evidenceSupplier, Runnable stateListener)
      throws SaslException {
    this.evidenceSupplier = evidenceSupplier;
    this.stateListener = stateListener;
  }

  /** Returns whether this member has synchronized with a leader since it started. */
  boolean isVerified() {
    return verified;
  }

  /** Returns whether this member belongs to a quorum that has a leader. */
  boolean isInQuorum() {
    return getZabState() == ZabState.BROADCAST;
  }

  boolean isLeading() {
    return isInQuorum() && getPeerState() == ServerState.LEADING;
  }

  /** Returns the IDs of the members that do not follow this one, in ascending order. */
  List<Long> listMissingFollowerIds() {
    Set<Long> memberIds = new TreeSet<>(getView().keySet());
    memberIds.remove(getMyId());
    Leader currentLeader = leader;
    if (currentLeader != null) {
      for (LearnerHandler follower : currentLeader.getForwardingFollowers()) {
        memberIds.remove((Long) follower.getLearnerHandlerInfo().get("sid"));
      }
    }
    return List.copyOf(memberIds);
  }

  ZKDatabase getDatabase() {
    return getZkDb();
  }

  // ZooKeeper renames the epoch files into place, and does not sync the rename.

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    super.setCurrentEpoch(epoch);
    DurableSnapLog.syncDirectory(getTxnFactory().getSnapDir());
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    super.setAcceptedEpoch(epoch);
    DurableSnapLog.syncDirectory(getTxnFactory().getSnapDir());
  }

  @Override
  public void setZabState(ZabState state) {
    super.setZabState(state);
    if (state == ZabState.BROADCAST) {
      verified = true;
    }
    stateListener.run();
  }

  @Override
  protected Election createElectionAlgorithm(int algorithm) {
    // The last argument only moves each handshake off the accepting thread, so that one idle
    // connection cannot delay an election.
    QuorumCnxManager connections =
        new QuorumCnxManager(
            this,
            getMyId(),
            getView(),
            new NullQuorumAuthServer(),
            new NullQuorumAuthLearner(),
            getTickTime() * getSyncLimit(),
            getQuorumListenOnAllIPs(),
            HANDSHAKE_THREAD_COUNT,
            true);
    connections.listener.start();
    GuardedElection election = new GuardedElection(connections);
    election.start();
    return election;
  }

  private final class GuardedElection extends FastLeaderElection {
    GuardedElection(QuorumCnxManager connections) {
      super(GuardedQuorumPeer.this, connections);
    }

    @Override
    protected SyncedLearnerTracker getVoteTracker(Map<Long, Vote> votes, Vote candidate) {
      boolean accepted = verified || isProvenCurrent(votes, candidate);
      return super.getVoteTracker(accepted ? votes : Map.of(), candidate);
    }

    private boolean isProvenCurrent(Map<Long, Vote> votes, Vote candidate) {
      Map<Long, Vote> otherVotes = Maps.filterKeys(votes, voterId -> voterId != getMyId());
      boolean othersFormQuorum = super.getVoteTracker(otherVotes, candidate).hasAllQuorums();
      if (othersFormQuorum && candidate.getState() != ServerState.LOOKING) {
        // The election is over. Its vote holds the zxid of that time, which servers have passed.
        return true;
      }
      // A member that synchronized in an epoch has every transaction of the earlier epochs.
      long version = Math.max(candidate.getZxid(), ZxidUtils.makeZxid(candidate.getPeerEpoch(), 0));
      VersionEvidence evidence = evidenceSupplier.get();
      return version >= evidence.highestVersion() && (othersFormQuorum || evidence.sufficient());
    }
  }
}
