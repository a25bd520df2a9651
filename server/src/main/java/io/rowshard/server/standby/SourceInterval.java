package io.rowshard.server.standby;

import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.server.range.Range;
import java.util.List;

/** The keys of a standby's range that lie in one range of the primary. Compared by identity. */
final class SourceInterval {
  final Range range;
  final SourceRoutes.Part part;

  /** When the keys need their next request. */
  long dueNanos = Long.MIN_VALUE;

  /** Whether a span was being copied when the spans were last listed for a request. */
  boolean isCopying = true;

  /** Why the last page of the keys failed, or empty. */
  String problem = "";

  SourceInterval(Range range, SourceRoutes.Part part) {
    this.range = range;
    this.part = part;
  }

  /** The range must be readable. */
  List<SourceSpan> listSpans() {
    return RangeProgresses.getSink(range)
        .listSpans(range.getLossBound().getLossNumber(), part.startKey(), part.endKey());
  }
}
