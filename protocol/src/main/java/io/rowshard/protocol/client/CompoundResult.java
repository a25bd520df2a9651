package io.rowshard.protocol.client;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The payload of a saved {@link CompoundMutation}, which sessions and idempotency keys also store:
 * {@code isApplied:u8 timestampMillis:i64 cell*}. If that timestamp is {@link
 * MutationView#NO_TIMESTAMP}, each value starts with its own. Only a mutation that {@linkplain
 * CompoundMutation#keepsFutureTimestamps keeps future timestamps} has such a result.
 *
 * @param isApplied false if the condition did not hold
 * @param timestampMillis that of the {@code cells}
 * @param cells the values by column, as they are encoded
 */
public record CompoundResult(
    boolean isApplied, long timestampMillis, SortedMap<byte[], byte[]> cells) {
  public static final int HEADER_BYTES = 9;

  public static CompoundResult withoutCells(boolean isApplied) {
    return new CompoundResult(isApplied, 0, Collections.emptySortedMap());
  }

  /** Returns the result with {@code values}, which have {@code timestampsMillis} in their order. */
  public static CompoundResult withTimestamps(
      SortedMap<byte[], byte[]> values, long[] timestampsMillis) {
    SortedMap<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
    values.forEach(
        (column, value) ->
            cells.put(
                column, Bytes.concat(Longs.toByteArray(timestampsMillis[cells.size()]), value)));
    return new CompoundResult(true, MutationView.NO_TIMESTAMP, cells);
  }

  /**
   * Decodes all of {@code source}.
   *
   * @throws IndexOutOfBoundsException if it is truncated
   */
  public static CompoundResult decode(ByteBuf source) {
    boolean isApplied = source.readBoolean();
    long timestampMillis = source.readLong();
    SortedMap<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
    CellCursor cell = new CellCursor().wrap(source, source.readerIndex(), source.readableBytes());
    while (cell.next()) {
      if (timestampMillis == MutationView.NO_TIMESTAMP) {
        Objects.checkFromIndexSize(0, Long.BYTES, cell.getValueLength());
      }
      cells.put(
          ByteBufUtil.getBytes(source, cell.getNameOffset(), cell.getNameLength()),
          ByteBufUtil.getBytes(source, cell.getValueOffset(), cell.getValueLength()));
    }
    return new CompoundResult(isApplied, timestampMillis, cells);
  }

  /** Returns the new values in column order. */
  public byte[][] listValues() {
    return cells.values().stream()
        .map(cell -> hasCellTimestamps() ? Arrays.copyOfRange(cell, Long.BYTES, cell.length) : cell)
        .toArray(byte[][]::new);
  }

  /** Returns the timestamps of {@link #listValues}. */
  public long[] listTimestampsMillis() {
    return cells.values().stream()
        .mapToLong(cell -> hasCellTimestamps() ? Longs.fromByteArray(cell) : timestampMillis)
        .toArray();
  }

  private boolean hasCellTimestamps() {
    return timestampMillis == MutationView.NO_TIMESTAMP;
  }

  public byte[] encode() {
    ByteBuf target = Unpooled.buffer().writeBoolean(isApplied).writeLong(timestampMillis);
    cells.forEach((column, value) -> CellCursor.writeCell(target, column, value));
    return ByteBufUtil.getBytes(target);
  }
}
