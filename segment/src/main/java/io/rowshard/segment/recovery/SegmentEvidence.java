package io.rowshard.segment.recovery;

import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FenceResponse.State;
import io.rowshard.segment.peer.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides the length of an unsealed segment from its replicas' responses to a fence. */
final class SegmentEvidence {
  private static final Comparator<FenceResponse> BY_LENGTH =
      Comparator.comparingLong(FenceResponse::getLastLsn);

  private SegmentEvidence() {}

  /**
   * Returns a response whose groups include every group that committed through the segment.
   *
   * <p>A commit needs all replicas, so any authoritative response suffices, and the shortest is the
   * one that most replicas can serve. Other responses are lower bounds, because the disk may be old
   * or damaged. The longest of them is right unless every one of them has lost data.
   *
   * @param responses at most one from each replica; a failed call is not a response
   * @param waited whether the third replica has had its time to respond
   */
  static Optional<FenceResponse> decideLength(List<FenceResponse> responses, boolean waited) {
    Optional<FenceResponse> authoritative =
        responses.stream().filter(each -> each.getState() == State.AUTHORITATIVE).min(BY_LENGTH);
    if (authoritative.isPresent()) {
      return authoritative;
    }
    List<FenceResponse> lowerBounds =
        responses.stream().filter(each -> each.getState() == State.LOWER_BOUND).toList();
    boolean sufficient =
        responses.size() == Placement.REPLICA_COUNT || (waited && lowerBounds.size() >= 2);
    return sufficient ? lowerBounds.stream().max(BY_LENGTH) : Optional.empty();
  }
}
