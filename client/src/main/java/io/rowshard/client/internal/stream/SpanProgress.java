package io.rowshard.client.internal.stream;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.ChangeSpan;
import org.jspecify.annotations.Nullable;

/** How far a reader has received the changes of one key interval. */
final class SpanProgress {
  final ByteString startKey;

  /** Exclusive. Empty means unbounded. */
  final ByteString endKey;

  long position;

  /** Identifies the history in which the reader received {@link #position}. */
  long termId;

  /** Every position from this one up to {@link #position} describes the same progress. */
  long minPosition;

  long watermarkMillis;

  /** The monotonic time of the request whose response set {@link #watermarkMillis}. */
  long watermarkNanos;

  /** The range that holds the interval according to the client's map, or 0 before it is routed. */
  long rangeId;

  /** Other spans have taken over the interval, so a response for this one is ignored. */
  boolean isReplaced;

  /** Why the last attempt failed, and when the next one may start. */
  @Nullable String delayReason;

  long retryNanos;

  SpanProgress(ChangeSpan span) {
    startKey = span.getStartKey();
    endKey = span.getEndKey();
    position = span.getPosition();
    termId = span.getTermId();
    minPosition = position;
  }

  /** Returns a span with this progress, for other keys. */
  SpanProgress copyForKeys(ByteString newStartKey, ByteString newEndKey) {
    SpanProgress copy =
        new SpanProgress(
            toMessage().toBuilder().setStartKey(newStartKey).setEndKey(newEndKey).build());
    copy.minPosition = minPosition;
    copy.watermarkMillis = watermarkMillis;
    copy.watermarkNanos = watermarkNanos;
    copy.rangeId = rangeId;
    return copy;
  }

  ChangeSpan toMessage() {
    return ChangeSpan.newBuilder()
        .setStartKey(startKey)
        .setEndKey(endKey)
        .setPosition(position)
        .setTermId(termId)
        .build();
  }

  boolean isUncopied() {
    return position == Cursors.UNCOPIED;
  }
}
