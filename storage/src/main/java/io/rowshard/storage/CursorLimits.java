package io.rowshard.storage;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.storage.memtable.SourceSpans;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a standby's cursor within its range's manifest of 468 KiB. The cursor has a span for each
 * range of the primary, so the standby's range splits as those multiply.
 */
public final class CursorLimits {
  /** A range with a larger cursor splits into parts of half this size. */
  static final int SPLIT_BYTES = 64 << 10;

  /** Two cursors of at most this size can merge without causing a split. */
  public static final int MAX_MERGEABLE_BYTES = SPLIT_BYTES / 4;

  /** A range with a larger cursor logs no page. */
  static final int MAX_LOGGED_BYTES = 3 * SPLIT_BYTES;

  /** Only the records of release 0.3.0 can yield a larger cursor. */
  static final int MAX_STORED_BYTES = 6 * SPLIT_BYTES;

  private CursorLimits() {}

  static long measureSpans(List<SourceSpan> spans) {
    return spans.stream().mapToLong(CursorLimits::measureSpan).sum();
  }

  private static int measureSpan(SourceSpan span) {
    return CodedOutputStream.computeMessageSize(SourceCursor.SPANS_FIELD_NUMBER, span);
  }

  static List<ByteString> chooseSplitKeys(List<SourceSpan> spans) {
    List<ByteString> keys = new ArrayList<>();
    long partBytes = 0;
    for (SourceSpan span : spans) {
      if (partBytes >= SPLIT_BYTES / 2 && keys.size() < Limits.MAX_SPLIT_PART_COUNT - 1) {
        keys.add(span.getStartKey());
        partBytes = 0;
      }
      partBytes += measureSpan(span);
    }
    return keys;
  }

  /** Replaces the spans beyond {@link #MAX_STORED_BYTES} with one that starts a new copy. */
  static List<SourceSpan> fitSpans(List<SourceSpan> spans) {
    long byteCount = 0;
    for (int index = 0; index < spans.size() - 1; index++) {
      byteCount += measureSpan(spans.get(index));
      if (byteCount > MAX_STORED_BYTES) {
        List<SourceSpan> fitted = new ArrayList<>(spans.subList(0, index));
        fitted.add(joinSpans(spans.subList(index, spans.size())));
        return fitted;
      }
    }
    return spans;
  }

  /** The lowest position precedes any loss of the primary that has stopped one of the spans. */
  private static SourceSpan joinSpans(List<SourceSpan> spans) {
    List<SourceProgress> progresses = spans.stream().map(SourceSpan::getProgress).toList();
    SourceProgress lowest =
        progresses.stream().min(comparingLong(SourceProgress::getPosition)).orElseThrow();
    return spans.get(0).toBuilder()
        .setEndKey(spans.get(spans.size() - 1).getEndKey())
        .setProgress(
            SourceSpans.createNewCopy(lowest).toBuilder()
                .setLacksRows(progresses.stream().anyMatch(SourceProgress::getLacksRows)))
        .build();
  }
}
