package io.rowshard.segment;

import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FenceResponse.State;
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
   * <p>One replica may lack a committed group, so it takes the longer of two authoritative
   * responses, and one more of the other responses than if every replica had to acknowledge.
   */
  static Optional<FenceResponse> decide(List<FenceResponse> responses, boolean waited) {
    List<FenceResponse> present =
        responses.stream().filter(each -> each.getState() != State.MISSING).toList();
    boolean sufficient =
        present.stream().filter(each -> each.getState() == State.AUTHORITATIVE).count() >= 2
            || responses.size() == Placement.LOG_REPLICA_COUNT
            || (waited && present.size() >= 3);
    return sufficient ? present.stream().max(BY_LENGTH) : Optional.empty();
  }
}
