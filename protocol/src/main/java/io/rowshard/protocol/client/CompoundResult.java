package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The payload of a saved {@link CompoundMutation}, which sessions and idempotency keys also store:
 * {@code isApplied:u8 timestampMillis:u64 cell*}.
 *
 * @param isApplied false if the condition did not hold
 * @param timestampMillis that of the {@code cells}
 * @param cells the new values by column
 */
public record CompoundResult(
    boolean isApplied, long timestampMillis, SortedMap<byte[], byte[]> cells) {
  public static final int HEADER_BYTES = 9;

  public static CompoundResult withoutCells(boolean isApplied) {
    return new CompoundResult(isApplied, 0, Collections.emptySortedMap());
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
      cells.put(
          ByteBufUtil.getBytes(source, cell.getNameOffset(), cell.getNameLength()),
          ByteBufUtil.getBytes(source, cell.getValueOffset(), cell.getValueLength()));
    }
    return new CompoundResult(isApplied, timestampMillis, cells);
  }

  public byte[] encode() {
    ByteBuf target = Unpooled.buffer().writeBoolean(isApplied).writeLong(timestampMillis);
    cells.forEach((column, value) -> CellCursor.writeCell(target, column, value));
    return ByteBufUtil.getBytes(target);
  }
}
