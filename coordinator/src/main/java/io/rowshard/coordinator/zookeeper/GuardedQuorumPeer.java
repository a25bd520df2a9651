package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.MemberSummary;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.SyncedLearnerTracker;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that does not trust its disk, which may be empty, old, damaged or another
 * cluster's. It applies {@link ElectionRules} to ZooKeeper's election.
 */
final class GuardedQuorumPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedQuorumPeer.class);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final String NO_QUORUM = "too few coordinators are reachable";

  /** A leader sends two pings in each tick. */
  private static final int LEADER_SILENCE_TICKS = 3;

  /** Bounds a new leader's wait for a synchronized quorum, which may include a snapshot. */
  private static final int SYNCHRONIZATION_TICKS = 120;

  /** Bounds each read of a follower that synchronizes. A new leader first syncs two files. */
  private static final int SYNCHRONIZATION_READ_TICKS = 20;

  /** Allows the other follower to notice the same silence, and the two to hold an election. */
  private static final int FORMER_LEADER_DELAY_TICKS = 2 * LEADER_SILENCE_TICKS;

  private static final long NO_MEMBER = 0;

  private final VerifiedDatabase database;
  private final EventLoop loop;
  private final Network network;
  private final Runnable stateListener;
  private final Consumer<IOException> failureHandler;
  private final Map<Long, MemberSummary> peerSummaries = new ConcurrentHashMap<>();
  private final ReportedVersions reportedVersions;
  private final CoordinatorReports reports;
  private final long maxQueuedBytes;
  private volatile long isolatedEpoch;
  private volatile MemberSummary summary = MemberSummary.getDefaultInstance();
  private volatile long formerLeaderId = NO_MEMBER;

  // These describe the attempt to follow the last election's winner, on this member's thread.
  private boolean requestsSnapshot;
  private long maxReportedEpoch = Long.MAX_VALUE;
  private @Nullable Stopwatch unfinishedAttempt;

  /**
   * {@code stateListener} runs on ZooKeeper's thread after each change of the protocol phase.
   * {@code failureHandler} learns that this member cannot join without an operator. A follower
   * whose unsent proposals exceed {@code maxQueuedBytes} is disconnected.
   */
  GuardedQuorumPeer(
      VerifiedDatabase database,
      ReportedVersions reportedVersions,
      CoordinatorReports reports,
      long maxQueuedBytes,
      EventLoop loop,
      Network network,
      Runnable stateListener,
      Consumer<IOException> failureHandler)
      throws SaslException {
    this.database = database;
    this.reportedVersions = reportedVersions;
    this.reports = reports;
    this.maxQueuedBytes = maxQueuedBytes;
    this.loop = loop;
    this.network = network;
    this.stateListener = stateListener;
    this.failureHandler = failureHandler;
    setInitLimit(SYNCHRONIZATION_TICKS);
    setConnectToLearnerMasterLimit(LEADER_SILENCE_TICKS);
  }

  /** Reads the database and repairs the epoch files. Precedes {@link #start}. */
  void loadDatabase() throws IOException {
    setTxnFactory(database.getFiles());
    setZKDatabase(database);
    initConfigInZKDatabase();
    // The stored epoch is behind the data after an interrupted synchronization, and ZooKeeper
    // would refuse to start. After a repair of the log it may be ahead, and would win elections.
    long epoch = ZxidUtils.getEpochFromZxid(database.loadDataBase());
    setCurrentEpoch(epoch);
    setAcceptedEpoch(epoch);
    summary = database.readSummary();
  }

  /** Returns whether this member belongs to a quorum that has a leader. */
  boolean isInQuorum() {
    return getZabState() == ZabState.BROADCAST && !hasResigned();
  }

  boolean isLeading() {
    return isInQuorum() && getPeerState() == ServerState.LEADING;
  }

  /**
   * Returns the IDs of the members that do not replicate this leader's state, or have synced no
   * transaction after {@code zxid}, in ascending order.
   */
  List<Long> listLaggingMemberIds(long zxid) {
    Set<Long> memberIds = new TreeSet<>(getView().keySet());
    if (leader instanceof GuardedLeader guarded) {
      memberIds.removeIf(
          id -> guarded.isMemberSynchronized(id) && guarded.getSyncedZxid(id) > zxid);
    }
    return List.copyOf(memberIds);
  }

  /** See {@link io.rowshard.coordinator.metadata.MetadataStore#updateElection}. */
  ElectionStatus updateElection(List<String> lostServers) {
    if (isInQuorum()) {
      return ElectionStatus.getDefaultInstance();
    }
    ElectionStatus.Builder status = ElectionStatus.newBuilder().setDelayReason(NO_QUORUM);
    if (getElectionAlg() instanceof GuardedElection election) {
      MetadataVersionPoller poller = election.poller;
      poller.declareServersLost(lostServers);
      status.setDelayReason(election.delayReason);
      if (!database.isSynchronized()) {
        status.addAllSilentServers(poller.listSilentServers()).putAllRacks(poller.collectRacks());
      }
    }
    return status.build();
  }

  /** A process sends its summary before it can join, so this describes the one that follows. */
  int getMaxClusterVersion(long memberId) {
    if (memberId == getMyId()) {
      return ClusterVersion.LATEST.getNumber();
    }
    MemberSummary member = peerSummaries.get(memberId);
    return member == null
        ? 0
        : ClusterVersion.fromNumber(member.getMaxClusterVersion()).getNumber();
  }

  VerifiedDatabase getDatabase() {
    return database;
  }

  /** Describes this member. Outside a quorum the database may hold a part of a snapshot. */
  MemberSummary getSummary() {
    if (!isInQuorum()) {
      return summary;
    }
    Leader currentLeader = leader;
    return database.readSummary().toBuilder()
        .setIsolatedEpoch(isolatedEpoch)
        .setLeadingEpoch(currentLeader == null ? 0 : currentLeader.getEpoch())
        .build();
  }

  private Map<Long, MemberSummary> collectSummaries() {
    Map<Long, MemberSummary> summaries = new HashMap<>(peerSummaries);
    summaries.put(getMyId(), summary);
    return summaries;
  }

  /** Causes an election, which starts with a verification of the database. */
  void resignLeadership() {
    Leader currentLeader = leader;
    ZooKeeperServer server = getActiveServer();
    if (server != null && server.isRunning()) {
      if (currentLeader instanceof GuardedLeader guarded) {
        guarded.markResigned();
      }
      // The leader notices the error state within half a tick, and shuts down on its own thread.
      server
          .getZooKeeperServerListener()
          .notifyStopping(getName(), ExitCode.UNEXPECTED_ERROR.getValue());
      stateListener.run();
    }
  }

  /** Also ranks this member last among those with the same zxid, so that it is not reelected. */
  void resignAsIsolated() {
    Leader currentLeader = leader;
    if (currentLeader != null) {
      isolatedEpoch = currentLeader.getEpoch();
      resignLeadership();
    }
  }

  /** Returns whether this member has resigned, but its thread has not stopped leading yet. */
  boolean hasResigned() {
    return leader instanceof GuardedLeader guarded && guarded.hasResigned();
  }

  /**
   * Returns whether this member has just lost {@code memberId} as its leader, and lets the others
   * vote first. A leader that answers votes but cannot replicate would otherwise win each election.
   */
  boolean isFormerLeader(long memberId) {
    return memberId == formerLeaderId && getPeerState() == ServerState.LOOKING;
  }

  // A follower receives a snapshot if it reports the zxid and the epoch of an empty database.

  @Override
  public long getLastLoggedZxid() {
    return requestsSnapshot ? 0 : super.getLastLoggedZxid();
  }

  @Override
  public long getCurrentEpoch() throws IOException {
    return requestsSnapshot ? 0 : super.getCurrentEpoch();
  }

  /**
   * ZooKeeper never follows a leader below the accepted epoch. But if the others have established
   * such a leader, the higher epoch was abandoned, and refusing would exclude this member for good.
   */
  @Override
  public long getAcceptedEpoch() throws IOException {
    return Math.min(super.getAcceptedEpoch(), maxReportedEpoch);
  }

  // ZooKeeper renames the epoch files into place, and does not sync the rename.

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    verifyLeader(epoch);
    super.setCurrentEpoch(epoch);
    DurableSnapLog.syncDirectory(getTxnFactory().getSnapDir());
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    verifyLeader(epoch);
    // The thread that serves a follower can get here after its leader has shut down.
    synchronized (database.getFiles()) {
      if (!isRunning()) {
        throw new IOException(
            "cannot accept epoch=%d, because this member has stopped".formatted(epoch));
      }
      super.setAcceptedEpoch(Math.max(epoch, readAcceptedEpoch()));
      DurableSnapLog.syncDirectory(getTxnFactory().getSnapDir());
    }
  }

  /** An outdated DNS record can lead to another leader than the one that this member elected. */
  private void verifyLeader(long epoch) throws IOException {
    long leaderId = GuardedLeader.computeLeaderId(epoch, getView().size());
    if (getPeerState() == ServerState.FOLLOWING && leaderId != getCurrentVote().getId()) {
      throw new IOException(
          "the address of the coordinator with index=%d leads to the one with index=%d"
              .formatted(getCurrentVote().getId() - 1, leaderId - 1));
    }
  }

  private long readAcceptedEpoch() {
    try {
      return super.getAcceptedEpoch();
    } catch (IOException e) {
      return 0; // An absent or damaged file is equivalent to an old one.
    }
  }

  @Override
  public void setZabState(ZabState state) {
    if (state == ZabState.DISCOVERY) {
      prepareSynchronization();
    } else if (state == ZabState.BROADCAST) {
      unfinishedAttempt = null;
      database.markSynchronized();
      shortenLeaderTimeout();
    }
    super.setZabState(state);
    stateListener.run();
  }

  /** ZooKeeper has one limit for the leader's whole wait and for each read of a follower. */
  private void prepareSynchronization() {
    boolean isCandidate = getPeerState() == ServerState.LEADING;
    // In an ensemble of more than three, a follower also waits for another's synchronization.
    boolean waitsForOthers = isCandidate || getView().size() > 3;
    setInitLimit(waitsForOthers ? SYNCHRONIZATION_TICKS : SYNCHRONIZATION_READ_TICKS);
    if (isCandidate) {
      database.getFiles().skipNextSnapshot();
    }
  }

  /**
   * ZooKeeper has one timeout for both directions. An acknowledgement waits for the follower's
   * disk, but a ping waits for none, so a follower can leave a silent leader much sooner.
   */
  private void shortenLeaderTimeout() {
    if (follower != null) {
      try {
        follower.getSocket().setSoTimeout(LEADER_SILENCE_TICKS * getTickTime());
      } catch (SocketException e) {
        LOG.debug("The connection to the leader has closed, so its next read fails", e);
      }
    }
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
    return new GuardedLeader(
        this, new LeaderZooKeeperServer(files, this, database), maxQueuedBytes);
  }

  @Override
  protected synchronized void setLeader(@Nullable Leader newLeader) {
    if (newLeader == null) {
      setZabState(ZabState.ELECTION); // Otherwise one that resigned would briefly lead again.
    }
    super.setLeader(newLeader);
    if (newLeader instanceof GuardedLeader guarded) {
      loop.execute(() -> monitorLeader(guarded));
    }
  }

  private void monitorLeader(GuardedLeader guarded) {
    if (!guarded.equals(leader) || guarded.hasResigned()) {
      return;
    }
    if (!isInQuorum()) {
      guarded.endWaitWithoutQuorum();
    } else if (guarded.countMissedTicks() >= LEADER_SILENCE_TICKS) {
      LOG.warn(
          "Resigning: the leader's thread has sent no ping for {} ms",
          LEADER_SILENCE_TICKS * getTickTime());
      resignLeadership();
    } else if (guarded.countLogLagTicks() >= getSyncLimit() && reports.canOthersElectLeader()) {
      LOG.warn(
          "Resigning: the log in {} is {} ms behind those of the standbys",
          getTxnFactory().getDataLogDir(),
          getSyncLimit() * getTickTime());
      resignLeadership();
    }
    loop.schedule(MILLISECONDS.toNanos(getTickTime()), () -> monitorLeader(guarded));
  }

  @Override
  protected Election createElectionAlgorithm(int algorithm) {
    ElectionTransport transport = new ElectionTransport(this, peerSummaries, failureHandler);
    transport.listener.start();
    GuardedElection election = new GuardedElection(transport);
    election.start();
    loop.execute(() -> monitorElectionConnections(transport.getConnectionMonitor()));
    return election;
  }

  private void monitorElectionConnections(ElectionConnectionMonitor monitor) {
    if (isRunning()) {
      monitor.closeSilentConnections(getZabState() == ZabState.ELECTION);
      loop.schedule(MILLISECONDS.toNanos(getTickTime()), () -> monitorElectionConnections(monitor));
    }
  }

  /** Ends a round whose ranking new evidence has changed. No member lowers its vote in a round. */
  private static final class AbandonedCandidateException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Every decision of ZooKeeper's election passes through the methods overridden here. */
  private final class GuardedElection extends FastLeaderElection {
    private final ElectionConnectionMonitor connectionMonitor;
    private volatile MetadataVersionPoller poller = createPoller();
    private ServerVersions roundEvidence = poller.getEvidence();
    private volatile String delayReason = NO_QUORUM;

    GuardedElection(ElectionTransport transport) {
      super(GuardedQuorumPeer.this, transport);
      connectionMonitor = transport.getConnectionMonitor();
    }

    @Override
    public @Nullable Vote lookForLeader() throws InterruptedException {
      if (database.isTruncationRefused() && !requestsSnapshot) {
        formerLeaderId = NO_MEMBER; // This member left, to return with a request for a snapshot.
      }
      long formerLeaderDelayNanos = takeFormerLeaderDelayNanos();
      requestsSnapshot = false;
      maxReportedEpoch = Long.MAX_VALUE;
      delayReason = NO_QUORUM;
      try {
        if (database.reloadUnlessValid()) {
          setCurrentEpoch(ZxidUtils.getEpochFromZxid(getLastLoggedZxid()));
        }
      } catch (IOException e) {
        failureHandler.accept(e);
        throw new UncheckedIOException(e);
      }
      summary = database.readSummary().toBuilder().setIsolatedEpoch(isolatedEpoch).build();
      connectionMonitor.recordElectionStart();
      poller = createPoller();
      try (MetadataVersionPoller current = poller) {
        if (!database.isSynchronized()) {
          current.start();
        }
        loop.execute(() -> scheduleTimers(current, formerLeaderDelayNanos));
        Vote result = runRounds();
        formerLeaderId = NO_MEMBER;
        if (result != null && result.getId() != getMyId()) {
          prepareToFollow(result.getId());
        }
        return result;
      }
    }

    private @Nullable Vote runRounds() throws InterruptedException {
      while (true) {
        roundEvidence = poller.getEvidence();
        try {
          return super.lookForLeader();
        } catch (AbandonedCandidateException e) {
          LOG.debug("Starting another round of the election", e);
        }
      }
    }

    /** Another follower's attempt may start as this member's fails, and take as long. */
    private long takeFormerLeaderDelayNanos() {
      long attemptNanos = unfinishedAttempt == null ? 0 : unfinishedAttempt.elapsed().toNanos();
      unfinishedAttempt = null;
      return attemptNanos + MILLISECONDS.toNanos((long) FORMER_LEADER_DELAY_TICKS * getTickTime());
    }

    private void scheduleTimers(MetadataVersionPoller electionPoller, long formerLeaderDelayNanos) {
      scheduleWarning(electionPoller);
      loop.schedule(
          formerLeaderDelayNanos,
          () -> {
            if (!electionPoller.isClosed()) {
              formerLeaderId = NO_MEMBER;
            }
          });
    }

    private void scheduleWarning(MetadataVersionPoller electionPoller) {
      loop.schedule(
          WARNING_INTERVAL_NANOS,
          () -> {
            if (!electionPoller.isClosed()) {
              LOG.warn("Waiting for a quorum: {}", delayReason);
              scheduleWarning(electionPoller);
            }
          });
    }

    private MetadataVersionPoller createPoller() {
      return new MetadataVersionPoller(
          loop,
          network,
          summary.getClusterId(),
          reportedVersions,
          () -> List.copyOf(collectSummaries().values()));
    }

    private void prepareToFollow(long leaderId) {
      database.takeVerification();
      formerLeaderId = leaderId;
      unfinishedAttempt = Stopwatch.createStarted();
      requestsSnapshot = database.needsSnapshot() || createRules().isOwnHistoryAbandoned();
      database.getFiles().setArchive(createRules().chooseArchive(leaderId));
      MemberSummary winner = peerSummaries.get(leaderId);
      if (winner != null && winner.getLeadingEpoch() > 0) {
        maxReportedEpoch = winner.getLeadingEpoch();
      }
    }

    private ElectionRules createRules() {
      return createRules(poller.getEvidence());
    }

    private ElectionRules createRules(ServerVersions evidence) {
      try {
        return new ElectionRules(getMyId(), getCurrentEpoch(), collectSummaries(), evidence);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Ranks every eligible candidate above every other one. Isolation only breaks ties. */
    @Override
    protected boolean totalOrderPredicate(
        long newId, long newZxid, long newEpoch, long oldId, long oldZxid, long oldEpoch) {
      ElectionRules rules = createRules();
      int isolationOrder =
          newEpoch == oldEpoch && newZxid == oldZxid ? rules.compareIsolation(newId, oldId) : 0;
      boolean ranksHigher =
          isolationOrder == 0
              ? super.totalOrderPredicate(newId, newZxid, newEpoch, oldId, oldZxid, oldEpoch)
              : isolationOrder < 0;
      return rules.isEligible(newId, newEpoch)
          && (!rules.isEligible(oldId, oldEpoch) || ranksHigher);
    }

    /** The others repeat this member's vote from before its restart on an older disk. */
    private boolean isVoteForLostState(Vote vote, long ownEpoch) {
      return vote.getState() == ServerState.LOOKING
          && vote.getId() == getMyId()
          && (vote.getPeerEpoch() != ownEpoch || vote.getZxid() != getLastLoggedZxid());
    }

    /** A candidate cannot lead without followers that accepted the result. */
    @Override
    protected SyncedLearnerTracker getVoteTracker(Map<Long, Vote> votes, Vote candidate) {
      ElectionRules rules = createRules();
      if (candidate.getState() == ServerState.LOOKING
          && rules.isAbandoned(candidate.getId(), candidate.getPeerEpoch())
          && !createRules(roundEvidence).isAbandoned(candidate.getId(), candidate.getPeerEpoch())) {
        throw new AbandonedCandidateException();
      }
      if (isVoteForLostState(candidate, rules.ownEpoch())) {
        throw new AbandonedCandidateException();
      }
      Map<Long, Vote> otherVotes = Maps.filterKeys(votes, voterId -> voterId != getMyId());
      boolean othersFormQuorum = super.getVoteTracker(otherVotes, candidate).hasAllQuorums();
      String rejectionReason =
          rules.findRejectionReason(candidate, othersFormQuorum, database.isSynchronized());
      delayReason =
          rejectionReason == null
              ? NO_QUORUM
              : "the coordinator with index=%d cannot be elected, because %s"
                  .formatted(candidate.getId() - 1, rejectionReason);
      return super.getVoteTracker(rejectionReason == null ? votes : Map.of(), candidate);
    }
  }
}
