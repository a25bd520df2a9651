package io.rowshard.server.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.StandbyProgressResponse.RangeProgress;
import io.rowshard.server.range.Range;
import io.rowshard.storage.CursorLimits;
import io.rowshard.storage.StandbySink;
import java.util.List;

/** Reads the cursor of a readable range of a standby table. */
public final class RangeProgresses {
  private RangeProgresses() {}

  static StandbySink getSink(Range range) {
    return requireNonNull(range.getStore().getStandby());
  }

  /**
   * Returns the cursor for the merge of two flushed neighbors. It has the higher loss number, as
   * the merged range does, and lists all keys, so that none falls back to the table's handover.
   */
  public static SourceCursor mergeCursors(Range lower, Range upper) {
    SourceCursor.Builder merged = getCursor(lower).toBuilder();
    SourceCursor upperCursor = getCursor(upper);
    if (upperCursor.getScope().getLossNumber() > merged.getScope().getLossNumber()) {
      merged.setScope(upperCursor.getScope());
    }
    merged.setCopyKeyCutoffMillis(
        Math.max(merged.getCopyKeyCutoffMillis(), upperCursor.getCopyKeyCutoffMillis()));
    return merged.addAllSpans(upperCursor.getSpansList()).build();
  }

  /** Returns whether a readable range is a standby's, and a copy of some keys is unfinished. */
  public static boolean isBeingCopied(Range range) {
    return ReplicationRoles.isStandby(range.getTable()) && describeRange(range).getCopying();
  }

  /** Returns whether an open range is a standby's, and its cursor is too large for a merge. */
  public static boolean hasLargeCursor(Range range) {
    return ReplicationRoles.isStandby(range.getTable())
        && getCursor(range).getSerializedSize() > CursorLimits.MAX_MERGEABLE_BYTES;
  }

  /** Returns the keys at which an open range must split for the size of its cursor, if any. */
  public static List<ByteString> findSplitKeys(Range range) {
    return ReplicationRoles.appliesChanges(range.getTable())
        ? getSink(range).findCursorSplitKeys()
        : List.of();
  }

  private static SourceCursor getCursor(Range range) {
    return getSink(range).getLoggedCursor(range.getLossBound().getLossNumber());
  }

  /** Returns the lowest values among the spans. They include records that have not committed. */
  public static RangeProgress.Builder describeRange(Range range) {
    RangeProgress.Builder lowest =
        RangeProgress.newBuilder()
            .setRangeId(range.getId())
            .setCopyKeyCutoffMillis(
                getSink(range).getCopyKeyCutoffMillis(range.getLossBound().getLossNumber()))
            .setPosition(Long.MAX_VALUE)
            .setWatermarkMillis(Long.MAX_VALUE);
    List<SourceSpan> spans = range.listSourceSpans();
    lowest.setTermId(spans.get(0).getProgress().getTermId());
    for (SourceSpan span : spans) {
      SourceProgress progress = span.getProgress();
      lowest
          .setPosition(Math.min(lowest.getPosition(), progress.getPosition()))
          .setWatermarkMillis(Math.min(lowest.getWatermarkMillis(), progress.getWatermarkMillis()))
          .setTermId(progress.getTermId() == lowest.getTermId() ? progress.getTermId() : 0)
          .setMaxEventTimeMillis(
              Math.max(lowest.getMaxEventTimeMillis(), progress.getMaxEventTimeMillis()))
          .setCopying(lowest.getCopying() || progress.hasCopyPoint());
    }
    return lowest;
  }
}
