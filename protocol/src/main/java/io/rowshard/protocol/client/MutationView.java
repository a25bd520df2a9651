package io.rowshard.protocol.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.RpcException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one encoded mutation.
 *
 * <pre>
 * length:u32 (of the whole mutation)  type:u8  sequence:u64  deadlineMillis:u64
 * keyLength:u16  idempotencyKeyLength:u16 (0 for none)  key  idempotencyKey  cell block
 * </pre>
 *
 * Sequences start at 1. The deadline is on the servers' wall clock, never decreases with the
 * sequence, and is the same in every attempt.
 */
public final class MutationView {
  public static final int SEQUENCE_OFFSET = 5;
  public static final int DEADLINE_OFFSET = 13;
  public static final int KEY_LENGTH_OFFSET = 21;
  public static final int HEADER_BYTES = 25;

  private final CellCursor cells = new CellCursor();
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int offset;
  private int length;
  private MutationType type = MutationType.PUT;
  private int keyLength;
  private int idempotencyKeyLength;

  /** Appends everything before the cell block, whose size is {@code cellsLength}. */
  public static void writePrefix(
      ByteBuf target,
      MutationType type,
      long sequence,
      long deadlineMillis,
      byte[] key,
      byte[] idempotencyKey,
      int cellsLength) {
    target
        .writeInt(HEADER_BYTES + key.length + idempotencyKey.length + cellsLength)
        .writeByte(type.getId())
        .writeLong(sequence)
        .writeLong(deadlineMillis)
        .writeShort(key.length)
        .writeShort(idempotencyKey.length)
        .writeBytes(key)
        .writeBytes(idempotencyKey);
  }

  /** Checks that a whole mutation starts at {@code offset} and ends by {@code endOffset}. */
  static int checkFraming(ByteBuf buffer, int offset, int endOffset) throws IOException {
    int length = endOffset - offset < HEADER_BYTES ? -1 : buffer.getInt(offset);
    if (length < HEADER_BYTES
        || length > endOffset - offset
        || length - HEADER_BYTES
            < buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET)
                + buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET + 2)) {
      throw new IOException("mutation at offset " + offset + " has an invalid header");
    }
    int typeId = buffer.getByte(offset + 4);
    if (MutationType.fromId(typeId) == null) {
      throw RpcException.createUnsupported("mutation type " + typeId);
    }
    return length;
  }

  /** Points this view at a mutation whose framing is valid. */
  public MutationView wrap(ByteBuf buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
    length = buffer.getInt(offset);
    type = requireNonNull(MutationType.fromId(buffer.getByte(offset + 4)));
    keyLength = buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET);
    idempotencyKeyLength = buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET + 2);
    return this;
  }

  /** Returns why the mutation can never be applied, or null if it is valid. */
  public @Nullable String findViolation() {
    if (keyLength == 0) {
      return "row key is empty";
    }
    if (keyLength > Limits.MAX_ROW_KEY_BYTES) {
      return describeExcess("row key", keyLength, Limits.MAX_ROW_KEY_BYTES);
    }
    if (idempotencyKeyLength > Limits.MAX_IDEMPOTENCY_KEY_BYTES) {
      return describeExcess(
          "idempotency key", idempotencyKeyLength, Limits.MAX_IDEMPOTENCY_KEY_BYTES);
    }
    if (idempotencyKeyLength > 0 && !type.isReadModifyWrite()) {
      return type + " cannot have an idempotency key";
    }
    if (length > Limits.MAX_MUTATION_BYTES) {
      return describeExcess("mutation", length, Limits.MAX_MUTATION_BYTES);
    }
    if (getCellsLength() == 0 && type != MutationType.DELETE) {
      return type + " has no column";
    }
    try {
      return findCellViolation();
    } catch (IndexOutOfBoundsException e) {
      return "cell block is truncated";
    }
  }

  private @Nullable String findCellViolation() {
    int previousOffset = -1;
    int previousLength = 0;
    long previousPrefix = 0;
    int columnCount = 0;
    for (openCells(); cells.next(); ) {
      if (++columnCount > Limits.MAX_EVALUATED_COLUMN_COUNT && type != MutationType.PUT) {
        return type + " exceeds the limit of " + Limits.MAX_EVALUATED_COLUMN_COUNT + " columns";
      }
      int nameOffset = cells.getNameOffset();
      int nameLength = cells.getNameLength();
      int valueLength = cells.getValueLength();
      if (nameLength > Limits.MAX_COLUMN_NAME_BYTES) {
        return describeExcess("column name", nameLength, Limits.MAX_COLUMN_NAME_BYTES);
      }
      if (valueLength > Limits.MAX_CELL_BYTES) {
        return describeExcess("cell", valueLength, Limits.MAX_CELL_BYTES);
      }
      int expectedLength =
          switch (type) {
            case PUT, APPEND -> valueLength;
            case DELETE -> 0;
            case INCREMENT -> Long.BYTES;
            case RESOLVE -> 2 * Long.BYTES;
          };
      if (valueLength != expectedLength) {
        return type + " has a value of " + valueLength + " bytes, expected " + expectedLength;
      }
      long prefix = readNamePrefix(nameOffset, nameLength);
      if (previousOffset >= 0
          && Long.compareUnsigned(previousPrefix, prefix) >= 0
          && Keys.compare(buffer, previousOffset, previousLength, buffer, nameOffset, nameLength)
              >= 0) {
        return "column names are not in strictly ascending order";
      }
      previousOffset = nameOffset;
      previousLength = nameLength;
      previousPrefix = prefix;
    }
    return null;
  }

  /**
   * Returns a name's first eight bytes, padded with zeros. A greater prefix means a greater name.
   */
  private long readNamePrefix(int nameOffset, int nameLength) {
    int paddingBytes = Math.max(0, Long.BYTES - nameLength);
    // A name follows the mutation's header, so the bytes before it are always in the buffer.
    return nameLength == 0
        ? 0
        : buffer.getLong(nameOffset - paddingBytes) << (Byte.SIZE * paddingBytes);
  }

  /** Returns the message for a value above one of the {@link Limits}. */
  public static String describeExcess(String subject, long actualBytes, long limitBytes) {
    return subject + " of " + actualBytes + " bytes exceeds the limit of " + limitBytes + " bytes";
  }

  /** Returns this view's own cursor, positioned before the first cell. */
  public CellCursor openCells() {
    return cells.wrap(buffer, getCellsOffset(), getCellsLength());
  }

  public ByteBuf getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  public MutationType getType() {
    return type;
  }

  public long getSequence() {
    return buffer.getLong(offset + SEQUENCE_OFFSET);
  }

  public long getDeadlineMillis() {
    return buffer.getLong(offset + DEADLINE_OFFSET);
  }

  public int getKeyOffset() {
    return offset + HEADER_BYTES;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getIdempotencyKeyOffset() {
    return getKeyOffset() + keyLength;
  }

  public int getIdempotencyKeyLength() {
    return idempotencyKeyLength;
  }

  public int getCellsOffset() {
    return getIdempotencyKeyOffset() + idempotencyKeyLength;
  }

  public int getCellsLength() {
    return offset + length - getCellsOffset();
  }
}
