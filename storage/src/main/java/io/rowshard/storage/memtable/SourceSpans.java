package io.rowshard.storage.memtable;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceSpan;
import java.util.ArrayList;
import java.util.List;

/** A {@link SourceCursor} that later ones overwrite, interval by interval. */
public final class SourceSpans {
  private record Key(ByteString bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
    }
  }

  private final RangeMap<Key, SourceProgress> progressByKeys = TreeRangeMap.create();
  private SourceCursor.Scope scope = SourceCursor.Scope.getDefaultInstance();

  public SourceCursor.Scope getScope() {
    return scope;
  }

  /** An {@code update} with another scope replaces all spans. */
  public void addCursor(SourceCursor update) {
    if (!update.getScope().equals(scope)) {
      scope = update.getScope();
      progressByKeys.clear();
    }
    update.getSpansList().forEach(this::addSpan);
  }

  public void addSpan(SourceSpan span) {
    progressByKeys.putCoalescing(
        createInterval(span.getStartKey(), span.getEndKey()), span.getProgress());
  }

  /** Returns the spans, cut at {@code startKey} and at {@code endKey} unless that is empty. */
  public List<SourceSpan> listSpans(ByteString startKey, ByteString endKey) {
    List<SourceSpan> spans = new ArrayList<>();
    progressByKeys
        .subRangeMap(createInterval(startKey, endKey))
        .asMapOfRanges()
        .forEach(
            (keys, progress) ->
                spans.add(
                    SourceSpan.newBuilder()
                        .setStartKey(keys.lowerEndpoint().bytes)
                        .setEndKey(
                            keys.hasUpperBound() ? keys.upperEndpoint().bytes : ByteString.EMPTY)
                        .setProgress(progress)
                        .build()));
    return spans;
  }

  public SourceCursor toCursor() {
    return SourceCursor.newBuilder()
        .setScope(scope)
        .addAllSpans(listSpans(ByteString.EMPTY, ByteString.EMPTY))
        .build();
  }

  private static Range<Key> createInterval(ByteString startKey, ByteString endKey) {
    return endKey.isEmpty()
        ? Range.atLeast(new Key(startKey))
        : Range.closedOpen(new Key(startKey), new Key(endKey));
  }
}
