package io.rowshard.client.internal.read;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.ResponseCells;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies rows and results out of response buffers. */
public final class RowDecoder {
  private final ResponseCells cells = new ResponseCells();
  private final List<byte[]> columns = new ArrayList<>();
  private final List<byte[]> values = new ArrayList<>();
  private final LongArrayList timestampsMillis = new LongArrayList();

  /**
   * Decodes the next {@code cellsLength} bytes of {@code source} as the cells of row {@code key}.
   *
   * @throws IndexOutOfBoundsException if the cell block is truncated
   */
  Row readRow(byte[] key, ByteBuf source, int cellsLength) {
    clearCells();
    addCells(source, cellsLength);
    return buildRow(key);
  }

  void clearCells() {
    columns.clear();
    values.clear();
    timestampsMillis.clear();
  }

  /** As {@link #readRow}, but adds the cells to those that {@link #buildRow} returns. */
  void addCells(ByteBuf source, int cellsLength) {
    for (cells.wrap(source, cellsLength); cells.next(); ) {
      columns.add(cells.copyName());
      values.add(cells.copyValue());
      timestampsMillis.add(cells.getTimestampMillis());
    }
  }

  int getCellCount() {
    return columns.size();
  }

  Row buildRow(byte[] key) {
    return new Row(
        key,
        columns.toArray(byte[][]::new),
        values.toArray(byte[][]::new),
        timestampsMillis.toLongArray());
  }

  /** Returns a mutation with the same effect as {@code encoding}, which must not be a resolve. */
  public static Mutation decodeMutation(String table, byte[] encoding) {
    ByteBuf source = Unpooled.wrappedBuffer(encoding);
    MutationView view = new MutationView().wrap(source, 0);
    byte[] key = ByteBufUtil.getBytes(source, view.getKeyOffset(), view.getKeyLength());
    byte[] idempotencyKey =
        ByteBufUtil.getBytes(
            source, view.getIdempotencyKeyOffset(), view.getIdempotencyKeyLength());
    boolean hasEventTime = view.getEventTimeMillis() != Mutation.NO_TIMESTAMP;
    return switch (view.getType()) {
      case PUT -> addCells(view, new Put(table, key), Put::add);
      case DELETE ->
          addCells(view, new Delete(table, key), (delete, column, value) -> delete.add(column));
      case INCREMENT -> {
        Increment increment = new Increment(table, key);
        yield addCells(
            view,
            idempotencyKey.length == 0
                ? increment
                : hasEventTime
                    ? increment.idempotencyKey(idempotencyKey, view.getEventTimeMillis())
                    : increment.idempotencyKey(idempotencyKey),
            (target, column, delta) -> target.add(column, Longs.fromByteArray(delta)));
      }
      case APPEND -> {
        Append append = new Append(table, key);
        yield addCells(
            view,
            idempotencyKey.length == 0
                ? append
                : hasEventTime
                    ? append.idempotencyKey(idempotencyKey, view.getEventTimeMillis())
                    : append.idempotencyKey(idempotencyKey),
            Append::add);
      }
      case TIMESTAMPED_PUT -> addCells(view, new Put(table, key), RowDecoder::addTimestampedCell);
      case RESOLVE, COMPOUND ->
          throw new IllegalArgumentException(view.getType() + " does not determine a mutation");
    };
  }

  private static void addTimestampedCell(Put put, byte[] column, byte[] operand) {
    long timestampMillis = Longs.fromByteArray(operand);
    byte[] value = Arrays.copyOfRange(operand, Long.BYTES, operand.length);
    if (timestampMillis == Mutation.NO_TIMESTAMP) {
      put.add(column, value);
    } else {
      put.add(column, timestampMillis, value);
    }
  }

  private interface CellAdder<M> {
    void addCell(M mutation, byte[] column, byte[] value);
  }

  private static <M extends Mutation> M addCells(
      MutationView view, M mutation, CellAdder<M> adder) {
    ByteBuf source = view.getBuffer();
    for (CellCursor cursor = view.openCells(); cursor.next(); ) {
      adder.addCell(
          mutation,
          ByteBufUtil.getBytes(source, cursor.getNameOffset(), cursor.getNameLength()),
          ByteBufUtil.getBytes(source, cursor.getValueOffset(), cursor.getValueLength()));
    }
    return mutation;
  }

  /** Returns the column names of an encoded mutation. */
  public static byte[][] getColumns(byte[] encoding) {
    ByteBuf source = Unpooled.wrappedBuffer(encoding);
    List<byte[]> names = new ArrayList<>(1);
    for (CellCursor cursor = new MutationView().wrap(source, 0).openCells(); cursor.next(); ) {
      names.add(ByteBufUtil.getBytes(source, cursor.getNameOffset(), cursor.getNameLength()));
    }
    return names.toArray(byte[][]::new);
  }
}
