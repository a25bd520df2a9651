package io.rowshard.client.internal.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Append;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowKeys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Converts mutations to the {@link MutationView} encoding, on the caller's thread. */
public final class MutationEncoder {
  private static final byte[] EMPTY = new byte[0];

  private MutationEncoder() {}

  /**
   * Returns a write that holds a copy of {@code mutation}.
   *
   * @throws IllegalArgumentException if no server would accept the mutation
   */
  public static PendingWrite encode(Mutation mutation) {
    if (CompoundBuilder.needsCompound(mutation)) {
      return encodeCompound(mutation);
    }
    MutationType type = getType(mutation);
    Mutation sorted = sortColumns(mutation);
    if (type == MutationType.TIMESTAMPED_PUT && !hasAscendingColumns(sorted)) {
      return encodeCompound(mutation);
    }
    int columnCount = sorted.getColumnCount();
    checkArgument(columnCount > 0 || type == MutationType.DELETE, "the mutation has no column");
    int timestampLength = type == MutationType.TIMESTAMPED_PUT ? Long.BYTES : 0;
    long cellsLength = 0;
    for (int i = 0; i < columnCount; i++) {
      int nameLength = sorted.getColumn(i).length;
      int valueLength = sorted.getValue(i).length;
      checkLimit("column name", nameLength, Limits.MAX_COLUMN_NAME_BYTES);
      checkLimit("cell", valueLength, Limits.MAX_CELL_BYTES);
      cellsLength += CellCursor.HEADER_BYTES + nameLength + timestampLength + valueLength;
    }
    ByteBuf target = startEncoding(mutation, type, cellsLength);
    for (int i = 0; i < columnCount; i++) {
      byte[] name = sorted.getColumn(i);
      byte[] value = sorted.getValue(i);
      CellCursor.writeHeader(target, name.length, timestampLength + value.length).writeBytes(name);
      if (timestampLength > 0) {
        target.writeLong(getTimestamp(sorted, i));
      }
      target.writeBytes(value);
    }
    return new PendingWrite(type, columnCount, mutation, target.array(), null);
  }

  private static PendingWrite encodeCompound(Mutation mutation) {
    CompoundMutation compound = CompoundBuilder.buildCompound(mutation);
    ByteBuf target = startEncoding(mutation, MutationType.COMPOUND, compound.computeEncodedBytes());
    compound.encode(target);
    return new PendingWrite(MutationType.COMPOUND, 0, mutation, target.array(), null);
  }

  /** Returns a buffer whose array has the size of the encoding, filled up to the cell block. */
  private static ByteBuf startEncoding(Mutation mutation, MutationType type, long cellsLength) {
    byte[] key = mutation.getRowKey();
    checkRowKey(key);
    byte[] idempotencyKey = mutation.getIdempotencyKey();
    if (idempotencyKey == null) {
      idempotencyKey = EMPTY;
    } else {
      checkArgument(idempotencyKey.length > 0, "idempotency key is empty");
      checkLimit("idempotency key", idempotencyKey.length, Limits.MAX_IDEMPOTENCY_KEY_BYTES);
    }
    long eventTimeMillis = mutation.getEventTimeMillis();
    long length = cellsLength + MutationView.getPrefixBytes(key, idempotencyKey, eventTimeMillis);
    checkLimit("mutation", length, Limits.MAX_MUTATION_BYTES);
    ByteBuf target = Unpooled.wrappedBuffer(new byte[(int) length]).clear();
    MutationView.writePrefix(
        target, type, 0, 0, key, idempotencyKey, eventTimeMillis, (int) cellsLength);
    return target;
  }

  static long getTimestamp(Mutation mutation, int index) {
    return mutation instanceof Put put ? put.getTimestamp(index) : Mutation.NO_TIMESTAMP;
  }

  /** Returns the operation that asks for the outcome of {@code original}. */
  static PendingWrite encodeResolve(UnknownWrite original, Mutation mutation) {
    int cellsLength = CellCursor.HEADER_BYTES + 2 * Long.BYTES;
    byte[] encoding = new byte[MutationView.HEADER_BYTES + original.key.length + cellsLength];
    ByteBuf target = Unpooled.wrappedBuffer(encoding).clear();
    MutationView.writePrefix(target, MutationType.RESOLVE, 0, 0, original.key, EMPTY, cellsLength);
    CellCursor.writeHeader(target, 0, 2 * Long.BYTES)
        .writeLong(original.sequence)
        .writeLong(original.deadlineMillis);
    return new PendingWrite(MutationType.RESOLVE, 1, mutation, encoding, original);
  }

  /** Throws {@link IllegalArgumentException} unless {@code key} can be a row's key. */
  public static void checkRowKey(byte[] key) {
    checkArgument(key.length > 0, "row key is empty");
    checkLimit("row key", key.length, Limits.MAX_ROW_KEY_BYTES);
  }

  private static void checkLimit(String subject, long actualBytes, int limitBytes) {
    if (actualBytes > limitBytes) {
      throw new IllegalArgumentException(
          MutationView.describeExcess(subject, actualBytes, limitBytes));
    }
  }

  private static MutationType getType(Mutation mutation) {
    if (mutation instanceof Put put) {
      return put.hasTimestamps() ? MutationType.TIMESTAMPED_PUT : MutationType.PUT;
    }
    if (mutation instanceof Increment) {
      return MutationType.INCREMENT;
    }
    return mutation instanceof Append ? MutationType.APPEND : MutationType.DELETE;
  }

  private static boolean hasAscendingColumns(Mutation mutation) {
    for (int i = 1; i < mutation.getColumnCount(); i++) {
      if (Arrays.compareUnsigned(mutation.getColumn(i - 1), mutation.getColumn(i)) >= 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the cells in column order, with the operands of a repeated column combined. A put's
   * value without a timestamp and a later one with a timestamp both remain, because the server's
   * time decides between them.
   */
  static Mutation sortColumns(Mutation mutation) {
    if (hasAscendingColumns(mutation)) {
      return mutation;
    }
    MutationType type = getType(mutation);
    int[] order = new int[mutation.getColumnCount()];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(
        order,
        (left, right) ->
            Arrays.compareUnsigned(mutation.getColumn(left), mutation.getColumn(right)));
    Put sorted = new Put(mutation.getTable(), mutation.getRowKey());
    int position = 0;
    while (position < order.length) {
      byte[] column = mutation.getColumn(order[position]);
      long timestampMillis = getTimestamp(mutation, order[position]);
      byte[] value = mutation.getValue(order[position++]);
      byte[] untimestampedValue = null;
      for (;
          position < order.length && Arrays.equals(column, mutation.getColumn(order[position]));
          position++) {
        long laterMillis = getTimestamp(mutation, order[position]);
        if (laterMillis == Mutation.NO_TIMESTAMP || laterMillis >= timestampMillis) {
          if (timestampMillis == Mutation.NO_TIMESTAMP) {
            untimestampedValue = value;
          }
          value = combineOperands(type, column, value, mutation.getValue(order[position]));
          timestampMillis = laterMillis;
        }
      }
      if (timestampMillis == Mutation.NO_TIMESTAMP) {
        sorted.add(column, value);
      } else {
        if (untimestampedValue != null) {
          sorted.add(column, untimestampedValue);
        }
        sorted.add(column, timestampMillis, value);
      }
    }
    return sorted;
  }

  private static byte[] combineOperands(
      MutationType type, byte[] column, byte[] earlier, byte[] later) {
    if (type == MutationType.APPEND) {
      checkLimit("cell", (long) earlier.length + later.length, Limits.MAX_CELL_BYTES);
      return Bytes.concat(earlier, later);
    }
    if (type != MutationType.INCREMENT) {
      return later;
    }
    try {
      return Longs.toByteArray(
          Math.addExact(Longs.fromByteArray(earlier), Longs.fromByteArray(later)));
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "the sum of the deltas for column=" + RowKeys.abbreviate(column) + " overflows", e);
    }
  }
}
