package io.rowshard.storage.memtable;

import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.KeyBound;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.storage.CopyPoints;
import java.util.ArrayList;
import java.util.List;

/** A {@link SourceCursor} that later ones overwrite, interval by interval. */
public final class SourceSpans {
  private final RangeMap<KeyBound, SourceProgress> progressByKeys = TreeRangeMap.create();
  private SourceCursor.Scope scope = SourceCursor.Scope.getDefaultInstance();

  private long copyKeyCutoffMillis;

  public long getCopyKeyCutoffMillis() {
    return copyKeyCutoffMillis;
  }

  public void raiseCopyKeyCutoff(long cutoffMillis) {
    copyKeyCutoffMillis = Math.max(copyKeyCutoffMillis, cutoffMillis);
  }

  public SourceCursor.Scope getScope() {
    return scope;
  }

  /**
   * Returns the start of a copy that replaces data at {@code progress}. It keeps the position, so
   * that a primary whose history lacks that data refuses the copy.
   */
  public static SourceProgress createNewCopy(SourceProgress progress) {
    return SourceProgress.newBuilder()
        .setPosition(progress.getPosition())
        .setTermId(progress.getTermId())
        .setCopyPoint(CopyPoints.FIRST_ROW)
        .setRestarts(true)
        .setLacksRows(true)
        .setMaxEventTimeMillis(progress.getMaxEventTimeMillis())
        .build();
  }

  /** Returns whether the positions in both scopes are those of one primary. */
  public static boolean hasSameSource(SourceCursor.Scope first, SourceCursor.Scope second) {
    return first.getReplicationId() == second.getReplicationId()
        && first.getGeneration() == second.getGeneration();
  }

  /** Another loss number makes all spans start a new copy, and another source removes them. */
  public void setScope(SourceCursor.Scope newScope) {
    if (!newScope.equals(scope)) {
      List<SourceSpan> spans =
          hasSameSource(scope, newScope) ? toCursor().getSpansList() : List.of();
      copyKeyCutoffMillis = hasSameSource(scope, newScope) ? copyKeyCutoffMillis : 0;
      scope = newScope;
      progressByKeys.clear();
      spans.forEach(
          span -> addSpan(span.toBuilder().setProgress(createNewCopy(span.getProgress())).build()));
    }
  }

  public void addCursor(SourceCursor update) {
    setScope(update.getScope());
    raiseCopyKeyCutoff(update.getCopyKeyCutoffMillis());
    update.getSpansList().forEach(this::addSpan);
  }

  public void addSpan(SourceSpan span) {
    progressByKeys.putCoalescing(
        KeyBound.createInterval(span.getStartKey(), span.getEndKey()), span.getProgress());
  }

  /** Returns the spans, cut at {@code startKey} and at {@code endKey} unless that is empty. */
  public List<SourceSpan> listSpans(ByteString startKey, ByteString endKey) {
    List<SourceSpan> spans = new ArrayList<>();
    progressByKeys
        .subRangeMap(KeyBound.createInterval(startKey, endKey))
        .asMapOfRanges()
        .forEach(
            (keys, progress) ->
                spans.add(
                    SourceSpan.newBuilder()
                        .setStartKey(keys.lowerEndpoint().bytes())
                        .setEndKey(
                            keys.hasUpperBound() ? keys.upperEndpoint().bytes() : ByteString.EMPTY)
                        .setProgress(progress)
                        .build()));
    return spans;
  }

  public SourceCursor toCursor() {
    return SourceCursor.newBuilder()
        .setScope(scope)
        .setCopyKeyCutoffMillis(copyKeyCutoffMillis)
        .addAllSpans(listSpans(ByteString.EMPTY, ByteString.EMPTY))
        .build();
  }
}
