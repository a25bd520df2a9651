package io.rowshard.segment.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FenceResponse.State;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.Peers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fences one segment of a closed log, decides its length, and finds a holder that can serve it. All
 * replicas are asked at once, so a dead one costs no timeout.
 */
final class SegmentFence {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final SegmentContext context;
  private final Peers peers;
  private final SegmentInfo segment;
  private final List<Holder> holders;
  private final long baseLsn;
  private final CompletableFuture<FencedSegment> result = new CompletableFuture<>();

  private final boolean lengthFixed;

  private boolean timedOut;

  /** Looks for a holder only if the segment has groups above {@code baseLsn}. */
  SegmentFence(
      SegmentContext context,
      Peers peers,
      LogInfo log,
      SegmentInfo segment,
      List<Holder> holders,
      long baseLsn) {
    this.context = context;
    this.peers = peers;
    this.segment = segment;
    this.holders = holders;
    this.baseLsn = baseLsn;
    this.lengthFixed = isLengthFixed(log, segment);
  }

  /** Returns whether metadata decides the length. After an accepted loss the replicas do. */
  static boolean isLengthFixed(LogInfo log, SegmentInfo segment) {
    return segment.getSealed() && !isLossAccepted(log, segment);
  }

  static boolean isLossAccepted(LogInfo log, SegmentInfo segment) {
    return log.getAcceptedSegmentIdsList().contains(segment.getFileId());
  }

  CompletableFuture<FencedSegment> start() {
    // Earlier responses may suffice, and a sealed segment that is not read needs none.
    advanceFence();
    if (result.isDone()) {
      return result;
    }
    for (Holder holder : holders) {
      holder.addListener(() -> handleOutcome(holder));
      holder.sendFence(peers);
    }
    context
        .loop()
        .schedule(
            context.config().rpcTimeoutNanos(),
            () -> {
              timedOut = true;
              advanceFence();
            });
    return result;
  }

  /** Runs {@code listener} after each later outcome of a call. Call {@link #start} first. */
  void addListener(Runnable listener) {
    holders.forEach(holder -> holder.addListener(listener));
  }

  /** Returns groups that the segment is known to hold, although its length may be undecided. */
  Optional<FencedSegment> findLowerBound() {
    if (result.isDone() && !result.isCompletedExceptionally()) {
      return Optional.of(result.join());
    }
    return segment.getSealed()
        ? Optional.empty()
        : SegmentEvidence.findLongest(holders).map(this::describeSegment);
  }

  private FencedSegment describeSegment(FenceResponse extent) {
    return new FencedSegment(
        segment.getFileId(), extent.getFirstLsn(), extent.getLastLsn(), lengthFixed, holders);
  }

  private void handleOutcome(Holder holder) {
    advanceFence();
    if (holder.response == null && !result.isDone()) {
      context.loop().schedule(RETRY_NANOS, () -> holder.sendFence(peers));
    }
  }

  private void advanceFence() {
    if (result.isDone()) {
      return;
    }
    FenceResponse extent = decideExtent().orElse(null);
    if (extent != null) {
      FencedSegment fenced = describeSegment(extent);
      if (extent.getLastLsn() <= baseLsn || holders.stream().anyMatch(fenced::isReadableFrom)) {
        countEvidence(extent.getState());
        result.complete(fenced);
        return;
      }
    }
    if (holders.stream().allMatch(each -> timedOut ? each.hasOutcome() : each.response != null)) {
      result.completeExceptionally(
          new RecoveryBlockedException(
              segment.getFileId(),
              extent == null ? "its length is unknown" : "no replica can be read",
              holders));
    }
  }

  /** Returns the first and last LSN to replay, if they are known. */
  private Optional<FenceResponse> decideExtent() {
    if (lengthFixed
        || (segment.getSealed()
            && holders.stream().anyMatch(holder -> holder.hasGroup(segment.getLastLsn())))) {
      return Optional.of(
          FenceResponse.newBuilder()
              .setFirstLsn(segment.getFirstLsn())
              .setLastLsn(segment.getLastLsn())
              .build());
    }
    return SegmentEvidence.decideLength(holders);
  }

  private void countEvidence(State state) {
    if (state == State.AUTHORITATIVE) {
      context.metrics().authoritativeLengths.increment();
    } else if (state == State.LOWER_BOUND) {
      context.metrics().quorumLengths.increment();
    }
  }
}
