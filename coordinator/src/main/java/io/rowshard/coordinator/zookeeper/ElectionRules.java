package io.rowshard.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;
import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.proto.MemberSummary;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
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
    return isAbandoned(ownId, ownEpoch);
  }

  /** Returns whether a member reached {@code epoch} without a version that a server acted on. */
  boolean isAbandoned(long memberId, long epoch) {
    MemberSummary member = summaries.get(memberId);
    return member != null
        && listMissingVersions(member).anyMatch(version -> getEpochFromZxid(version) < epoch);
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
        && !isAbandoned(candidateId, candidateEpoch)
        // This member's last batch may be uncommitted, so only its epoch counts.
        && (!EpochHistory.fromSummary(candidate)
                .hasSkippedEpoch(getEpochFromZxid(own.getMetadataVersion()), candidateEpoch)
            || isOwnHistoryAbandoned());
  }

  /** Returns a positive value if the first member has resigned as isolated after the second. */
  int compareIsolation(long firstId, long secondId) {
    MemberSummary unknown = MemberSummary.getDefaultInstance();
    return Long.compare(
        summaries.getOrDefault(firstId, unknown).getIsolatedEpoch(),
        summaries.getOrDefault(secondId, unknown).getIsolatedEpoch());
  }

  /**
   * Returns the archive for this member's files if following {@code leaderId} may discard a
   * committed batch, or null. Only this member's last transaction can be uncommitted, because a
   * session has one outstanding at a time.
   */
  @Nullable MetadataArchive chooseArchive(long leaderId) {
    MemberSummary leader = summaries.get(leaderId);
    long version = getOwnSummary().getMetadataVersion();
    if (leader == null || version == 0) {
      return null;
    }
    EpochHistory history = EpochHistory.fromSummary(leader);
    return history.containsVersion(version)
        ? null
        : new MetadataArchive(
            version, /* mayBeUncommitted= */ history.containsVersion(version - 1));
  }

  /**
   * Returns why this member must not accept {@code vote} as the result of an election, or null if
   * it may. Its own state counts as evidence only if {@code isSynchronized}.
   */
  @Nullable String findRejectionReason(
      Vote vote, boolean othersFormQuorum, boolean isSynchronized) {
    MemberSummary candidate = summaries.get(vote.getId());
    if (candidate == null) {
      return "it has not described its metadata";
    }
    OptionalLong missingVersion = listMissingVersions(candidate).max();
    if (missingVersion.isPresent()) {
      return "its metadata lacks metadata_version=%d, on which a server has acted; start the coordinator that has it"
          .formatted(missingVersion.getAsLong());
    }
    if (isSynchronized) {
      return null;
    }
    if (othersFormQuorum && vote.getState() != ServerState.LOOKING) {
      // The election is over. Joining discards each batch that its winner lacks.
      return EpochHistory.fromSummary(candidate)
              .containsVersion(getOwnSummary().getMetadataVersion())
          ? null
          : findUnqueriedServer();
    }
    if (!isEligible(vote.getId(), vote.getPeerEpoch())) {
      return "its metadata does not continue the history of this coordinator and of the servers";
    }
    if (candidate.getMetadataVersion() == 0
        && summaries.values().stream().anyMatch(MemberSummary::getDamaged)) {
      return "it has no usable metadata, and a coordinator has damaged metadata";
    }
    String rejectionReason = findUnqueriedServer();
    return rejectionReason != null || othersFormQuorum
        ? rejectionReason
        : findMissingEvidence(candidate);
  }

  private @Nullable String findUnqueriedServer() {
    return listServers(getOwnSummary())
        .filter(server -> !evidence.wasQueried(server))
        .map("server %s has not been queried yet"::formatted)
        .findFirst()
        .orElse(null);
  }

  /**
   * The absent member and this one's lost state may have committed a batch that only one server has
   * seen. Any server with an open log can be that one, so each must answer or be declared lost.
   */
  private @Nullable String findMissingEvidence(MemberSummary candidate) {
    if (getOwnSummary().getMetadataVersion() == 0) {
      return "this coordinator has no usable metadata, and needs a quorum of the others";
    }
    List<String> silentServers =
        candidate.getLiveServersList().stream().filter(evidence::isAwaited).toList();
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
    return evidence.everyCallerReported()
        ? null
        : "servers that it does not know have not had time to report their versions";
  }

  static Stream<String> listServers(MemberSummary member) {
    return Stream.concat(
        member.getLiveServersList().stream(), member.getDownServersList().stream());
  }

  private MemberSummary getOwnSummary() {
    return requireNonNull(summaries.get(ownId));
  }

  private LongStream listMissingVersions(MemberSummary member) {
    return evidence.listMissingVersions(EpochHistory.fromSummary(member));
  }
}
