package io.rowshard.client.internal.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.TableInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/** Encodes, divides and joins cursors. */
public final class Cursors {
  /** The position of a span whose rows are yet to be copied. Every stream starts above it. */
  static final long UNCOPIED = 0;

  static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

  private static final int FORMAT_VERSION = 1;

  private Cursors() {}

  /** Returns the cursor that copies the whole of {@code table}, which has a stream. */
  static ChangeCursorRecord createFullCopy(TableInfo table) {
    return ChangeCursorRecord.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setTableName(table.getName())
        .setStreamId(table.getChangeStream().getStreamId())
        .addSpans(ChangeSpan.newBuilder().setPosition(UNCOPIED))
        .build();
  }

  /** Returns {@code record crc32c:u32}. A truncated record alone would parse, and lack keys. */
  public static byte[] encodeCursor(ChangeCursorRecord cursor) {
    byte[] record = cursor.toByteArray();
    return ByteBuffer.allocate(record.length + Integer.BYTES)
        .put(record)
        .putInt(computeChecksum(record, record.length))
        .array();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  public static ChangeCursorRecord decodeCursor(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    checkArgument(
        length > 0 && ByteBuffer.wrap(bytes).getInt(length) == computeChecksum(bytes, length),
        "the cursor of %s bytes has a wrong checksum, so it is damaged or is no cursor",
        bytes.length);
    ChangeCursorRecord cursor;
    try {
      cursor = ChangeCursorRecord.parser().parseFrom(bytes, 0, length);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the cursor is malformed: " + e.getMessage(), e);
    }
    checkArgument(
        cursor.getFormatVersion() == FORMAT_VERSION,
        "the cursor has format version %s, expected %s",
        cursor.getFormatVersion(),
        FORMAT_VERSION);
    checkArgument(
        areSpansValid(cursor.getSpansList()),
        "the cursor's spans are missing, empty or out of order");
    return cursor;
  }

  private static boolean areSpansValid(List<ChangeSpan> spans) {
    for (int index = 0; index < spans.size(); index++) {
      ChangeSpan span = spans.get(index);
      if (span.getPosition() < 0
          || !isBelowEnd(span.getStartKey(), span.getEndKey())
          || (index > 0 && isBelowEnd(span.getStartKey(), spans.get(index - 1).getEndKey()))) {
        return false;
      }
    }
    return !spans.isEmpty();
  }

  /** An empty {@code endKey} means unbounded. */
  static boolean isBelowEnd(ByteString key, ByteString endKey) {
    return endKey.isEmpty() || KEY_ORDER.compare(key, endKey) < 0;
  }

  /** Passes each part of {@code span} that lies in one range, with the index of that range. */
  static void cutSpan(ChangeSpan span, TableRoutes routes, ObjIntConsumer<ChangeSpan> action) {
    int firstIndex = routes.findRange(span.getStartKey().toByteArray());
    int lastIndex = routes.countRangesBelow(span.getEndKey().toByteArray()) - 1;
    for (int index = firstIndex; index <= lastIndex; index++) {
      ChangeSpan.Builder part = span.toBuilder();
      if (index > firstIndex) {
        part.setStartKey(ByteString.copyFrom(routes.getStartKey(index)));
      }
      if (index < lastIndex) {
        part.setEndKey(ByteString.copyFrom(routes.getEndKey(index)));
      }
      action.accept(part.build(), index);
    }
  }

  /** Divides {@code cursor} at the bounds of ranges, into at most {@code partCount} parts. */
  static List<ChangeCursorRecord> splitCursor(
      ChangeCursorRecord cursor, TableRoutes routes, int partCount) {
    Map<Integer, List<ChangeSpan>> spansByRange = new LinkedHashMap<>();
    for (ChangeSpan span : cursor.getSpansList()) {
      cutSpan(
          span,
          routes,
          (part, index) ->
              spansByRange.computeIfAbsent(index, unused -> new ArrayList<>()).add(part));
    }
    List<List<ChangeSpan>> ranges = List.copyOf(spansByRange.values());
    int count = Math.min(partCount, ranges.size());
    List<ChangeCursorRecord> parts = new ArrayList<>();
    for (long part = 0; part < count; part++) {
      List<List<ChangeSpan>> share =
          ranges.subList(
              (int) (part * ranges.size() / count), (int) ((part + 1) * ranges.size() / count));
      parts.add(replaceSpans(cursor.toBuilder(), share.stream().flatMap(List::stream).toList()));
    }
    return List.copyOf(parts);
  }

  /** Joins cursors of one stream that share no key. */
  public static ChangeCursorRecord mergeCursors(List<ChangeCursorRecord> cursors) {
    checkArgument(!cursors.isEmpty(), "cursors is empty");
    ChangeCursorRecord first = cursors.get(0);
    List<Long> losses = new ArrayList<>(first.getAcknowledgedLossPositionsList());
    List<ChangeSpan> spans = new ArrayList<>();
    for (ChangeCursorRecord cursor : cursors) {
      checkArgument(
          cursor.getStreamId() == first.getStreamId(),
          "a cursor of table=%s and one of table=%s belong to different streams",
          first.getTableName(),
          cursor.getTableName());
      losses.retainAll(cursor.getAcknowledgedLossPositionsList());
      spans.addAll(cursor.getSpansList());
    }
    spans.sort(comparing(ChangeSpan::getStartKey, KEY_ORDER));
    checkArgument(areSpansValid(spans), "cursors of table=%s share keys", first.getTableName());
    return replaceSpans(
        first.toBuilder().clearAcknowledgedLossPositions().addAllAcknowledgedLossPositions(losses),
        spans);
  }

  private static ChangeCursorRecord replaceSpans(
      ChangeCursorRecord.Builder cursor, List<ChangeSpan> spans) {
    return buildCursor(cursor, spans.stream().map(SpanProgress::new).toList());
  }

  /**
   * Gives {@code cursor} the ascending {@code spans}. Neighbors become one span if a position is
   * valid for all of them, so the cursor grows only with the ranges that have recent changes.
   */
  static ChangeCursorRecord buildCursor(
      ChangeCursorRecord.Builder cursor, List<SpanProgress> spans) {
    cursor.clearSpans();
    for (int start = 0, end; start < spans.size(); start = end) {
      long minPosition = spans.get(start).minPosition;
      long position = spans.get(start).position;
      for (end = start + 1; end < spans.size(); end++) {
        SpanProgress next = spans.get(end);
        if (!next.startKey.equals(spans.get(end - 1).endKey)
            || next.termId != spans.get(start).termId
            || next.minPosition > position
            || next.position < minPosition) {
          break;
        }
        minPosition = Math.max(minPosition, next.minPosition);
        position = Math.min(position, next.position);
      }
      cursor.addSpans(
          ChangeSpan.newBuilder()
              .setStartKey(spans.get(start).startKey)
              .setEndKey(spans.get(end - 1).endKey)
              .setPosition(position)
              .setTermId(spans.get(start).termId));
    }
    return cursor.build();
  }
}
