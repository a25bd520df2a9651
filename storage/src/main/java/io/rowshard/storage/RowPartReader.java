package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.CellCursor;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.RowPart;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.Run.Presence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row of any size as {@link RowPart}s, with one stored version in memory at a time.
 *
 * <p>The first part holds the memtables' cells, and its cursor lists the runs of that instant. Runs
 * are immutable, so the cursor is a snapshot for which no server keeps any state.
 */
final class RowPartReader {
  /** A part ends after the first cell that reaches this size. */
  private static final int PART_BYTES = 24 << 20;

  /**
   * The position of the next part: {@code cutoffMillis:u64 cellIndex:u32 fileId:u64+}, sent with a
   * {@link CursorSigner} signature.
   *
   * @param cellIndex the number of cells of the first run's version that earlier parts covered
   * @param runs newest first
   */
  private record Cursor(long cutoffMillis, int cellIndex, List<Run> runs) {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    Cursor skipRuns(int runCount) {
      return new Cursor(cutoffMillis, 0, runs.subList(runCount, runs.size()));
    }

    byte[] encode() {
      ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Long.BYTES * runs.size());
      bytes.putLong(cutoffMillis).putInt(cellIndex);
      runs.forEach(run -> bytes.putLong(getFileId(run)));
      return bytes.array();
    }
  }

  private final RangeState state;
  private final byte[] rowKey;
  private final EntryKey key;

  private RowPartReader(RangeState state, byte[] rowKey) {
    this.state = state;
    this.rowKey = rowKey;
    this.key = EntryKey.forRow(rowKey);
  }

  static CompletableFuture<ByteBuf> readPart(RangeState state, byte[] rowKey, byte[] cursorBytes) {
    RowPartReader reader = new RowPartReader(state, rowKey);
    Cutoffs cutoffs = state.clock.readCutoffs();
    Cursor cursor =
        reader.decodeCursor(
            ByteBuffer.wrap(state.engine.cursors().verify(rowKey, cursorBytes)), cutoffs);
    return cursor == null
        ? reader.readMemtables(cutoffs)
        : state.engine.reads().submitLargeRead(() -> reader.readRuns(cursor));
  }

  private static long getFileId(Run run) {
    return run.getInfo().getFile().getFileId();
  }

  /** Returns null unless the cursor is well formed and recent, and the range has all its runs. */
  private @Nullable Cursor decodeCursor(ByteBuffer bytes, Cutoffs cutoffs) {
    int fileIdBytes = bytes.remaining() - Cursor.HEADER_BYTES;
    if (fileIdBytes <= 0
        || fileIdBytes % Long.BYTES != 0
        || fileIdBytes / Long.BYTES > state.getRuns().size()) {
      return null;
    }
    Cursor cursor = new Cursor(bytes.getLong(), bytes.getInt(), new ArrayList<>());
    for (Run run : state.getRuns().reverse()) {
      if (bytes.hasRemaining() && bytes.getLong(bytes.position()) == getFileId(run)) {
        bytes.position(bytes.position() + Long.BYTES);
        cursor.runs.add(run);
      }
    }
    long ageMillis = LongMath.saturatedSubtract(cutoffs.rowMillis(), cursor.cutoffMillis);
    return bytes.hasRemaining() || ageMillis > Limits.MAX_DELIVERY_TIMEOUT_MILLIS ? null : cursor;
  }

  private CompletableFuture<ByteBuf> readMemtables(Cutoffs cutoffs) {
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), Namespace.ROW, cutoffs);
    List<Slice> versions = new ArrayList<>();
    int byteCount = 0;
    for (Memtable memtable : state.getMemtables()) {
      byte[] version = memtable.read(key, state.engine.workspace());
      if (version != null) {
        versions.add(Slice.of(version));
        byteCount += version.length;
        if (Version.hasFlag(Slice.of(version), Version.HIDES_OLDER)) {
          runs = List.of();
          break;
        }
      }
    }
    if (byteCount > Limits.MAX_ROW_BYTES) {
      // The server takes no more writes for this range until it has flushed them.
      return failedFuture(new IOException(byteCount + " bytes of the row await their flush"));
    }
    Cursor cursor = new Cursor(cutoffs.rowMillis(), 0, runs);
    ByteBuf part = startPart(true, cursor, byteCount);
    versions.forEach(
        version -> writeCells(part, version, 0, Integer.MAX_VALUE, cursor.cutoffMillis));
    return completedFuture(part);
  }

  /** Reads from the first of the cursor's runs that has the row. */
  private CompletableFuture<ByteBuf> readRuns(Cursor cursor) {
    if (cursor.runs.isEmpty()) {
      return completedFuture(startPart(false, cursor, 0));
    }
    Run run = cursor.runs.get(0);
    return run.loadPresence(key)
        .thenCompose(
            presence ->
                presence == Presence.ABSENT ? completedFuture(Bytes.EMPTY) : run.lookUp(key))
        .thenCompose(
            version ->
                version.length == 0
                    ? readRuns(cursor.skipRuns(1))
                    : completedFuture(encodePart(Slice.of(version), cursor)));
  }

  private ByteBuf encodePart(Slice version, Cursor cursor) {
    VersionCursor cell = new VersionCursor().wrap(version);
    int endIndex = 0;
    int byteCount = 0;
    boolean hasCell = cell.next();
    for (; hasCell && byteCount < PART_BYTES; hasCell = cell.next()) {
      if (endIndex++ >= cursor.cellIndex) {
        byteCount += CellCursor.HEADER_BYTES + cell.getName().getLength() + cell.getValueLength();
      }
    }
    Cursor next =
        hasCell
            ? new Cursor(cursor.cutoffMillis, endIndex, cursor.runs)
            : cursor.skipRuns(
                Version.hasFlag(version, Version.HIDES_OLDER) ? cursor.runs.size() : 1);
    ByteBuf part = startPart(false, next, byteCount);
    writeCells(part, version, cursor.cellIndex, endIndex, cursor.cutoffMillis);
    return part;
  }

  private ByteBuf startPart(boolean isFirst, Cursor next, int cellBytes) {
    byte[] cursor =
        next.runs.isEmpty() ? Bytes.EMPTY : state.engine.cursors().sign(rowKey, next.encode());
    ByteBuf part =
        state.engine.allocator().buffer(RowPart.HEADER_BYTES + cursor.length + cellBytes);
    return RowPart.writeHeader(part, isFirst, cursor);
  }

  /** An expired cell needs no mark, because the column's older cells have expired too. */
  private static void writeCells(
      ByteBuf part, Slice version, int startIndex, int endIndex, long cutoffMillis) {
    VersionCursor cell = new VersionCursor().wrap(version);
    for (int index = 0; index < endIndex && cell.next(); index++) {
      if (index >= startIndex && cell.getTimestampMillis() >= cutoffMillis) {
        Slice name = cell.getName();
        Slice value = cell.getValue();
        int valueLength =
            cell.hasFlag(Version.CELL_TOMBSTONE) ? RowPart.DELETED : value.getLength();
        CellCursor.writeHeader(part, name.getLength(), valueLength)
            .writeBytes(name.getArray(), name.getOffset(), name.getLength())
            .writeBytes(value.getArray(), value.getOffset(), value.getLength());
      }
    }
  }
}
