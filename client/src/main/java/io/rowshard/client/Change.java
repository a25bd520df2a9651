package io.rowshard.client;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One element of a change stream. The returned arrays are the change's own, not copies. */
public final class Change {
  /** What a change holds. */
  public enum Type {
    /** The effect of one write. */
    MUTATION,
    /** All cells of a row that is being copied. Its later changes follow. */
    STATE,
    /**
     * The consumer must discard its rows from {@link #getRowKey} up to {@link #getEndKey}. Each
     * that exists follows as a {@link #STATE}.
     */
    RESET
  }

  private static final byte[] NO_KEY = {};

  private final Type type;
  private final byte[] rowKey;
  private final byte[] endKey;
  private final long position;
  private final long timestampMillis;
  private final boolean deletesRow;
  private final List<CellChange> cells;

  private Change(
      Type type,
      byte[] rowKey,
      byte[] endKey,
      long position,
      long timestampMillis,
      boolean deletesRow,
      List<CellChange> cells) {
    this.type = type;
    this.rowKey = rowKey;
    this.endKey = endKey;
    this.position = position;
    this.timestampMillis = timestampMillis;
    this.deletesRow = deletesRow;
    this.cells = Collections.unmodifiableList(cells);
  }

  /** Takes ownership of the arguments. */
  public static Change createMutation(
      byte[] rowKey,
      long position,
      long timestampMillis,
      boolean deletesRow,
      List<CellChange> cells) {
    return new Change(Type.MUTATION, rowKey, NO_KEY, position, timestampMillis, deletesRow, cells);
  }

  /** Returns the state of {@code row}, which reflects its changes up to {@code position}. */
  public static Change createState(Row row, long position) {
    List<byte[]> columns = row.getColumns();
    List<byte[]> values = row.getValues();
    long[] timestampsMillis = row.getTimestamps();
    List<CellChange> cells = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      cells.add(
          new CellChange(
              CellChange.Type.VALUE,
              columns.get(index),
              values.get(index),
              timestampsMillis[index]));
    }
    long newestMillis = Arrays.stream(timestampsMillis).max().orElse(0);
    return new Change(
        Type.STATE, row.getKey(), NO_KEY, position, newestMillis, /* deletesRow= */ true, cells);
  }

  /** Returns the reset of {@code [startKey, endKey)}. An empty array means unbounded. */
  public static Change createReset(byte[] startKey, byte[] endKey) {
    return new Change(Type.RESET, startKey, endKey, 0, 0, /* deletesRow= */ true, List.of());
  }

  public Type getType() {
    return type;
  }

  /** For a {@link Type#RESET}, returns the first key, which is empty at the start of the table. */
  public byte[] getRowKey() {
    return rowKey;
  }

  /** Returns the exclusive end of a {@link Type#RESET}, which is empty at the end of the table. */
  public byte[] getEndKey() {
    return endKey;
  }

  /**
   * Returns a number that ascends among the mutations of one row, and is the same in every
   * delivery. Different rows can have equal positions. That of a {@link Type#RESET} is 0.
   */
  public long getPosition() {
    return position;
  }

  /**
   * Returns the server's time of a write, or the newest timestamp of a state, in epoch
   * milliseconds.
   */
  public long getTimestampMillis() {
    return timestampMillis;
  }

  /** Returns whether all earlier cells of the row are removed before {@link #getCells} apply. */
  public boolean deletesRow() {
    return deletesRow;
  }

  /** Returns the changed cells, in the unsigned byte order of their columns. */
  public List<CellChange> getCells() {
    return cells;
  }

  /**
   * Returns the row after this change, given the row before it. Null stands for an absent row. The
   * result keeps expired cells, because expiry is no change.
   */
  public @Nullable Row applyTo(@Nullable Row previous) {
    NavigableMap<byte[], CellChange> result = new TreeMap<>(Arrays::compareUnsigned);
    if (previous != null && !deletesRow) {
      createState(previous, 0).cells.forEach(cell -> result.put(cell.column(), cell));
    }
    cells.forEach(cell -> result.compute(cell.column(), (column, old) -> applyCell(cell, old)));
    return result.isEmpty()
        ? null
        : new Row(
            rowKey,
            result.keySet().toArray(byte[][]::new),
            result.values().stream().map(CellChange::value).toArray(byte[][]::new),
            result.values().stream().mapToLong(CellChange::timestampMillis).toArray());
  }

  private static @Nullable CellChange applyCell(CellChange cell, @Nullable CellChange old) {
    return switch (cell.type()) {
      case VALUE -> cell;
      case TIMESTAMPED_VALUE ->
          old != null && old.timestampMillis() > cell.timestampMillis() ? old : cell;
      case SUFFIX ->
          old == null
              ? cell
              : new CellChange(
                  CellChange.Type.VALUE,
                  cell.column(),
                  Bytes.concat(old.value(), cell.value()),
                  cell.timestampMillis());
      case DELETION -> null;
    };
  }

  @Override
  public String toString() {
    return "Change{type=%s, key=%s, position=%d, deletes_row=%s, cell_count=%d}"
        .formatted(type, RowKeys.abbreviate(rowKey), position, deletesRow, cells.size());
  }
}
