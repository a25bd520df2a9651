package io.rowshard.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.proto.MemberSummary;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decides which candidates one member may support, given that any one disk may be old.
 *
 * @param ownEpoch the last epoch in which this member synchronized
 * @param summaries the latest summary of each member that has sent one, and this member's, by ID
 */
record ElectionRules(
    long ownId, long ownEpoch, Map<Long, MemberSummary> summaries, ServerVersions evidence) {
  private static final int MAX_NAMED_SERVER_COUNT = 10;

  /** Returns whether servers acted on another branch of the history than this member's. */
  boolean isOwnHistoryAbandoned() {
    return isAbandoned(getOwnSummary(), ownEpoch);
  }

  /**
   * Returns whether the candidate's zxid is comparable with this member's: it belongs to the same
   * cluster, and has not passed an epoch of this member or of the servers on another branch.
   */
  boolean isEligible(long candidateId, long candidateEpoch) {
    MemberSummary own = getOwnSummary();
    MemberSummary candidate = summaries.get(candidateId);
    return candidate != null
        && (!own.getClusterIdCommitted() || own.getClusterId().equals(candidate.getClusterId()))
        && !isAbandoned(candidate, candidateEpoch)
        && (!hasSkipped(candidate, candidateEpoch, own.getMetadataVersion())
            || isOwnHistoryAbandoned());
  }

  /**
   * Returns why a member that has not synchronized since it read its disk must not accept {@code
   * vote} as the result of an election, or null if it may.
   */
  @Nullable String findObjection(Vote vote, boolean othersFormQuorum) {
    if (othersFormQuorum && vote.getState() != ServerState.LOOKING) {
      // The election is over. Its vote holds the zxid of that time, which servers have passed.
      return null;
    }
    MemberSummary candidate = summaries.get(vote.getId());
    if (candidate == null || !isEligible(vote.getId(), vote.getPeerEpoch())) {
      return "its metadata does not continue the history of this coordinator and of the servers";
    }
    if (candidate.getMetadataVersion() == 0
        && summaries.values().stream().anyMatch(MemberSummary::getDamaged)) {
      return "it has no usable metadata, and a coordinator has damaged metadata";
    }
    // A member that synchronized in an epoch has every transaction of the earlier epochs.
    long version = Math.max(vote.getZxid(), ZxidUtils.makeZxid(vote.getPeerEpoch(), 0));
    if (version < evidence.getHighestVersion()) {
      return "it has metadata_version=%d, but a server has acted on metadata_version=%d"
          .formatted(candidate.getMetadataVersion(), evidence.getHighestVersion());
    }
    if (!listServers(getOwnSummary()).allMatch(evidence::wasQueried)) {
      return "the servers have not been queried yet";
    }
    return othersFormQuorum ? null : findMissingEvidence(candidate);
  }

  /**
   * The absent member and this one's lost state may have committed a batch that only one server has
   * seen. Any server with an open log can be that one, so each must answer.
   */
  private @Nullable String findMissingEvidence(MemberSummary candidate) {
    if (getOwnSummary().getMetadataVersion() == 0) {
      return "this coordinator has no usable metadata, and needs a quorum of the others";
    }
    List<String> silentServers =
        candidate.getLiveServersList().stream()
            .filter(server -> !evidence.hasVersion(server))
            .toList();
    if (!silentServers.isEmpty()) {
      return "%d live servers have not confirmed that it is current, including %s; start them or every coordinator"
          .formatted(silentServers.size(), Iterables.limit(silentServers, MAX_NAMED_SERVER_COUNT));
    }
    long serverCount = listServers(candidate).count();
    long answerCount = listServers(candidate).filter(evidence::hasVersion).count();
    if (answerCount <= serverCount / 2) {
      return "only %d of %d servers have confirmed that it is current; start a majority of them or every coordinator"
          .formatted(answerCount, serverCount);
    }
    return null;
  }

  static Stream<String> listServers(MemberSummary member) {
    return Stream.concat(
        member.getLiveServersList().stream(), member.getDownServersList().stream());
  }

  private MemberSummary getOwnSummary() {
    return requireNonNull(summaries.get(ownId));
  }

  private boolean isAbandoned(MemberSummary member, long epoch) {
    return hasSkipped(member, epoch, evidence.getHighestVersion());
  }

  private static boolean hasSkipped(MemberSummary member, long epoch, long version) {
    return new EpochHistory(member.getEpochsList())
        .hasSkipped(ZxidUtils.getEpochFromZxid(version), epoch);
  }
}
