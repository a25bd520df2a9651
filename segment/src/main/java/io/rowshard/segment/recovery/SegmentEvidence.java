package io.rowshard.segment.recovery;

import io.rowshard.protocol.proto.FenceResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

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
   * or damaged. A replica that has not returned its file may be the only intact one, whether its
   * holder is silent, fails or lacks the file. Only an operator can rule that out.
   */
  static Optional<FenceResponse> decideLength(List<Holder> holders) {
    Optional<FenceResponse> authoritative =
        streamResponses(holders)
            .filter(each -> each.getState() == FenceResponse.State.AUTHORITATIVE)
            .min(BY_LENGTH);
    if (authoritative.isPresent() || !holders.stream().allMatch(SegmentEvidence::hasEvidence)) {
      return authoritative;
    }
    return Optional.of(findLongest(holders).orElse(FenceResponse.getDefaultInstance()));
  }

  static Optional<FenceResponse> findLongest(List<Holder> holders) {
    return streamResponses(holders).max(BY_LENGTH);
  }

  private static Stream<FenceResponse> streamResponses(List<Holder> holders) {
    return holders.stream().map(holder -> holder.response).filter(Objects::nonNull);
  }

  /**
   * A replica that is declared lost is still asked once, because its groups count if it is back.
   */
  private static boolean hasEvidence(Holder holder) {
    return holder.hasFile() || (holder.declaredLost && holder.hasOutcome());
  }
}
