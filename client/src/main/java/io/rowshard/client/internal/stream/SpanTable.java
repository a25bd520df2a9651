package io.rowshard.client.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.runtime.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A reader's spans, cut at the bounds of ranges and grouped by their owners. */
final class SpanTable {
  private static final long JOIN_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final NavigableMap<ByteString, SpanProgress> spansByStart =
      new TreeMap<>(Cursors.KEY_ORDER);
  private final Map<Address, List<SpanProgress>> spansByOwner = new LinkedHashMap<>();
  private @Nullable TableRoutes groupedRoutes;
  private long groupedVersion;
  private long nextJoinNanos;
  private boolean hasUnassignedSpan;

  SpanTable(ChangeCursorRecord cursor) {
    cursor.getSpansList().forEach(span -> addSpan(new SpanProgress(span)));
  }

  /** Returns all spans in key order. */
  List<SpanProgress> listSpans() {
    return List.copyOf(spansByStart.values());
  }

  /** Returns the groups as of the last {@link #routeSpans}. */
  Map<Address, List<SpanProgress>> getSpansByOwner() {
    return spansByOwner;
  }

  boolean hasUnassignedSpan() {
    return hasUnassignedSpan;
  }

  private void addSpan(SpanProgress span) {
    spansByStart.put(span.startKey, span);
  }

  /**
   * Replaces {@code span} with {@code parts}, which are grouped at the next {@link #routeSpans}.
   */
  void replaceSpan(SpanProgress span, List<SpanProgress> parts) {
    span.isReplaced = true;
    spansByStart.remove(span.startKey);
    parts.forEach(this::addSpan);
    groupedRoutes = null;
  }

  /** Takes constant time unless the routes or the spans have changed, or spans may be joined. */
  void routeSpans(TableRoutes routes, LocationCache cache, long nowNanos) {
    if (routes == groupedRoutes
        && routes.getVersion() == groupedVersion
        && nowNanos < nextJoinNanos) {
      return;
    }
    nextJoinNanos = nowNanos + JOIN_INTERVAL_NANOS;
    listSpans().forEach(span -> cutSpan(span, routes));
    joinNeighbors();
    spansByOwner.clear();
    hasUnassignedSpan = false;
    for (SpanProgress span : spansByStart.values()) {
      Address owner =
          cache.getAddress(routes.getServerId(routes.findRange(span.startKey.toByteArray())));
      if (owner == null) {
        hasUnassignedSpan = true;
        span.delayReason = "range " + span.rangeId + " is not assigned";
      } else {
        spansByOwner.computeIfAbsent(owner, unused -> new ArrayList<>()).add(span);
      }
    }
    groupedRoutes = routes;
    groupedVersion = routes.getVersion();
  }

  private void cutSpan(SpanProgress span, TableRoutes routes) {
    List<SpanProgress> parts = new ArrayList<>(1);
    Cursors.cutSpan(
        span.toMessage(),
        routes,
        (part, index) -> {
          span.rangeId = routes.getRangeId(index);
          parts.add(span.copyForKeys(part.getStartKey(), part.getEndKey()));
        });
    if (parts.size() > 1) {
      replaceSpan(span, parts);
    }
  }

  /** Merges of ranges, and the pages of a copy, leave several spans in one range. */
  private void joinNeighbors() {
    SpanProgress previous = null;
    for (SpanProgress span : listSpans()) {
      if (previous != null
          && previous.rangeId == span.rangeId
          && previous.position == span.position
          && previous.termId == span.termId
          && !span.isUncopied()
          && previous.endKey.equals(span.startKey)) {
        SpanProgress joined = span.copyForKeys(previous.startKey, span.endKey);
        joined.minPosition = Math.max(previous.minPosition, span.minPosition);
        joined.watermarkMillis = Math.min(previous.watermarkMillis, span.watermarkMillis);
        joined.watermarkNanos = Math.min(previous.watermarkNanos, span.watermarkNanos);
        replaceSpan(span, List.of());
        replaceSpan(previous, List.of(joined));
        previous = joined;
      } else {
        previous = span;
      }
    }
  }
}
