package io.rowshard.testing.history;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.rowshard.client.Change;
import io.rowshard.client.StartPosition;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * What one consumer, or a group that shares the keys, has committed of a table's stream.
 * Thread-safe.
 */
public final class ChangeHistory {
  /** A change, and the recorder's time before which an earlier watermark had covered its key. */
  record Delivery(Change change, long coveredNanos) {}

  private static final long NOT_COVERED = Long.MIN_VALUE;

  final String table;
  final StartPosition start;

  /**
   * The stream must lack the writes saved before the first tick, and have those issued after the
   * second.
   */
  long requestTick;

  long startTick = Operation.NEVER;

  private final HistoryRecorder recorder;
  private final LongSupplier wallClock;

  /** By the row key in hex, which keeps the order. Each row starts at its last reset. */
  private final NavigableMap<String, List<Delivery>> deliveriesByKey = new TreeMap<>();

  private final RangeMap<String, Long> coveredNanosByKey = TreeRangeMap.create();
  private long changeCount;
  private long resetCount;

  /** {@code wallClock} returns the correct time in epoch milliseconds. */
  public ChangeHistory(
      String table, StartPosition start, HistoryRecorder recorder, LongSupplier wallClock) {
    this.table = table;
    this.start = start;
    this.recorder = recorder;
    this.wallClock = wallClock;
  }

  /** Returns the tick of a request for a cursor that is about to be sent. Requests can overlap. */
  public long takeRequestTick() {
    return recorder.takeTick();
  }

  /** Records that the request of {@code requestTick} has created the cursor. */
  public synchronized void recordStart(long requestTick) {
    this.requestTick = requestTick;
    startTick = recorder.takeTick();
  }

  /** Adds a batch, whose watermark holds for the keys of {@code cursor}. */
  public synchronized void addBatch(
      List<Change> changes, ChangeCursorRecord cursor, long watermarkMillis) {
    for (Change change : changes) {
      String key = formatKey(change.getRowKey());
      if (change.getType() == Change.Type.RESET) {
        Range<String> keys = createInterval(change.getRowKey(), change.getEndKey());
        deliveriesByKey.keySet().removeIf(keys);
        resetCount++;
      } else {
        long coveredNanos = requireNonNullElse(coveredNanosByKey.get(key), NOT_COVERED);
        deliveriesByKey
            .computeIfAbsent(key, unused -> new ArrayList<>())
            .add(new Delivery(change, coveredNanos));
        changeCount++;
      }
    }
    if (watermarkMillis != 0) {
      long ageMillis =
          wallClock.getAsLong() - watermarkMillis + MixedRowHistory.MAX_TIMESTAMP_ERROR.toMillis();
      long coveredNanos = recorder.getElapsedNanos() - MILLISECONDS.toNanos(ageMillis);
      for (ChangeSpan span : cursor.getSpansList()) {
        coveredNanosByKey.putCoalescing(
            createInterval(span.getStartKey().toByteArray(), span.getEndKey().toByteArray()),
            coveredNanos);
      }
    }
  }

  public synchronized long getChangeCount() {
    return changeCount;
  }

  public synchronized long getResetCount() {
    return resetCount;
  }

  synchronized NavigableMap<String, List<Delivery>> getDeliveriesByKey() {
    return deliveriesByKey;
  }

  static String formatKey(byte[] key) {
    return HexFormat.of().formatHex(key);
  }

  private static Range<String> createInterval(byte[] startKey, byte[] endKey) {
    return endKey.length == 0
        ? Range.atLeast(formatKey(startKey))
        : Range.closedOpen(formatKey(startKey), formatKey(endKey));
  }
}
