package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.CreditRequest;
import io.rowshard.protocol.proto.CreditResponse;
import java.util.List;
import java.util.stream.Stream;

/** One request for permission to send the rows of some ranges. It carries no row. */
final class CreditCall {
  final ServerQueue server;

  /** Oldest first. */
  final List<RangeQueue> ranges;

  /** Whether all ranges were refused before. The server's other ranges then do not wait. */
  final boolean waitsForRange;

  final CreditRequest request;

  final long sendNanos;
  final long oldestRowNanos;

  /** When the server answers at the latest. */
  final long dueNanos;

  /**
   * Creates a call for {@code ranges}, none of which is empty, among rows of {@code backlogBytes}.
   */
  CreditCall(
      ClientContext context,
      ServerQueue server,
      List<RangeQueue> ranges,
      long backlogBytes,
      boolean waitsForRange,
      long nowNanos) {
    this.server = server;
    sendNanos = nowNanos;
    this.ranges = ranges;
    this.waitsForRange = waitsForRange;
    oldestRowNanos = requireNonNull(ranges.get(0).getHead()).enqueueNanos;
    // A server that holds a request cannot be told from a dead one, so a first wait is short.
    // A renewal costs a busy server as much as a write, so the next wait is long.
    long firstWaitNanos = context.tuning().lateNanos() / 2;
    long waitNanos =
        Math.min(
            nowNanos - oldestRowNanos < firstWaitNanos
                ? firstWaitNanos
                : 2 * context.tuning().longPollNanos(),
            context.deliveryTimeoutNanos() / 4);
    dueNanos = nowNanos + waitNanos;
    CreditRequest.Builder builder =
        CreditRequest.newBuilder()
            .setWaitMillis((int) NANOSECONDS.toMillis(waitNanos))
            .setWaitsForRange(waitsForRange);
    for (RangeQueue range :
        ranges.subList(0, Math.min(ranges.size(), Limits.MAX_REQUEST_MUTATION_COUNT))) {
      PendingWrite head = requireNonNull(range.getHead());
      builder
          .addRangeIds(range.rangeId)
          .addEpochs(range.epoch)
          .addNeedsReplay(!head.type.isBlindWrite())
          .addAgeMillis(Ints.saturatedCast(NANOSECONDS.toMillis(nowNanos - head.enqueueNanos)));
    }
    request =
        builder
            .setByteCount((int) Math.min(backlogBytes, context.tuning().maxRequestBytes()))
            .build();
  }

  boolean isValid(CreditResponse response) {
    return response.getCreditBytes() >= 0
        && Stream.concat(
                response.getRefusedIndexesList().stream(),
                response.getWrongOwnersList().stream().map(CreditResponse.WrongOwner::getIndex))
            .allMatch(index -> index >= 0 && index < request.getRangeIdsCount());
  }
}
