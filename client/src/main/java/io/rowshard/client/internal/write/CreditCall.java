package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.CreditRequest;
import io.rowshard.protocol.proto.CreditResponse;
import java.util.List;
import java.util.stream.Stream;

/** One request for permission to send the rows of some ranges. It carries no row. */
final class CreditCall {
  /** The server holds a request for this fraction of the age of its oldest row. */
  private static final int AGE_DIVISOR = 2;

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

  /** Creates a call for {@code ranges}, none of which is empty. */
  CreditCall(
      ClientContext context,
      ServerQueue server,
      List<RangeQueue> ranges,
      boolean waitsForRange,
      long nowNanos) {
    this.server = server;
    sendNanos = nowNanos;
    this.ranges = ranges;
    this.waitsForRange = waitsForRange;
    oldestRowNanos = requireNonNull(ranges.get(0).getHead()).enqueueNanos;
    long ageNanos = nowNanos - oldestRowNanos;
    // A server that holds a request cannot be told from a dead one, so a first wait is short.
    long waitNanos =
        Math.min(
            Longs.max(ageNanos / AGE_DIVISOR, context.tuning().lateNanos() / 2),
            Math.min(2 * context.tuning().longPollNanos(), context.deliveryTimeoutNanos() / 4));
    dueNanos = nowNanos + waitNanos;
    CreditRequest.Builder builder =
        CreditRequest.newBuilder()
            .setWaitMillis((int) NANOSECONDS.toMillis(waitNanos))
            .setWaitsForRange(waitsForRange);
    long sizeBytes = 0;
    for (RangeQueue range :
        ranges.subList(0, Math.min(ranges.size(), Limits.MAX_REQUEST_MUTATION_COUNT))) {
      PendingWrite head = requireNonNull(range.getHead());
      builder
          .addRangeIds(range.rangeId)
          .addEpochs(range.epoch)
          .addNeedsReplay(!head.type.isBlindWrite())
          .addAgeMillis(Ints.saturatedCast(NANOSECONDS.toMillis(nowNanos - head.enqueueNanos)));
      sizeBytes += range.getSizeBytes();
    }
    request =
        builder.setByteCount((int) Math.min(sizeBytes, context.tuning().maxRequestBytes())).build();
  }

  boolean isValid(CreditResponse response) {
    return response.getCreditBytes() >= 0
        && Stream.concat(
                response.getRefusedIndexesList().stream(),
                response.getWrongOwnersList().stream().map(CreditResponse.WrongOwner::getIndex))
            .allMatch(index -> index >= 0 && index < request.getRangeIdsCount());
  }
}
