package io.rowshard.protocol.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.RpcException;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one encoded mutation.
 *
 * <pre>
 * length:u32 (of the whole mutation)  type:u8  sequence:u64  deadlineMillis:u64
 * keyLength:u16  idempotencyKeyLength:u16 (0 for none)  key  idempotencyKey
 * [eventTimeMillis:i64, if 128 is added to the type]  cell block
 * [guard: callerDeadlineMillis:u64 tableVersion:u64, if 64 is added to the type]
 * </pre>
 *
 * Sequences start at 1. The deadline is on the servers' wall clock, never decreases with the
 * sequence, and is the same in every attempt. A guard further restricts when one attempt may apply:
 * until the caller's own deadline, and unless the table is fenced against that version.
 */
public final class MutationView {
  public static final int SEQUENCE_OFFSET = 5;
  public static final int DEADLINE_OFFSET = 13;
  public static final int KEY_LENGTH_OFFSET = 21;
  public static final int HEADER_BYTES = 25;

  /** Stands for a timestamp or event time that the client did not set. */
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;

  public static final int GUARD_BYTES = 2 * Long.BYTES;

  /** The caller's deadline of a mutation that has none. */
  public static final long NO_CALLER_DEADLINE = Long.MAX_VALUE;

  /** The table version of a mutation that no fence refuses. */
  public static final long NO_TABLE_VERSION = Long.MAX_VALUE;

  private static final int TYPE_OFFSET = 4;
  private static final int HAS_EVENT_TIME = 0x80;
  private static final int HAS_GUARD = 0x40;
  private static final int TYPE_ID_MASK = 0x3F;

  private final CellCursor cells = new CellCursor();
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int offset;
  private int length;
  private MutationType type = MutationType.PUT;
  private int keyLength;
  private int idempotencyKeyLength;
  private int eventTimeLength;
  private int guardLength;
  private @Nullable CompoundMutation compound;

  /** Appends everything before the cell block, whose size is {@code cellsLength}. */
  public static void writePrefix(
      ByteBuf target,
      MutationType type,
      long sequence,
      long deadlineMillis,
      byte[] key,
      byte[] idempotencyKey,
      int cellsLength) {
    writePrefix(
        target, type, sequence, deadlineMillis, key, idempotencyKey, NO_TIMESTAMP, cellsLength);
  }

  /** Like the other overload, with the event time of the idempotency key. */
  public static void writePrefix(
      ByteBuf target,
      MutationType type,
      long sequence,
      long deadlineMillis,
      byte[] key,
      byte[] idempotencyKey,
      long eventTimeMillis,
      int cellsLength) {
    boolean hasEventTime = eventTimeMillis != NO_TIMESTAMP;
    target
        .writeInt(getPrefixBytes(key, idempotencyKey, eventTimeMillis) + cellsLength)
        .writeByte(type.getId() | (hasEventTime ? HAS_EVENT_TIME : 0))
        .writeLong(sequence)
        .writeLong(deadlineMillis)
        .writeShort(key.length)
        .writeShort(idempotencyKey.length)
        .writeBytes(key)
        .writeBytes(idempotencyKey);
    if (hasEventTime) {
      target.writeLong(eventTimeMillis);
    }
  }

  /** Returns the size of everything before the cell block. */
  public static int getPrefixBytes(byte[] key, byte[] idempotencyKey, long eventTimeMillis) {
    return HEADER_BYTES
        + key.length
        + idempotencyKey.length
        + (eventTimeMillis == NO_TIMESTAMP ? 0 : Long.BYTES);
  }

  private static int getEventTimeLength(int typeByte) {
    return (typeByte & HAS_EVENT_TIME) == 0 ? 0 : Long.BYTES;
  }

  /** Appends a guard to the mutation that starts at {@code offset} and ends {@code target}. */
  public static void appendGuard(
      ByteBuf target, int offset, long callerDeadlineMillis, long tableVersion) {
    target.writeLong(callerDeadlineMillis).writeLong(tableVersion);
    target.setInt(offset, target.writerIndex() - offset);
    target.setByte(offset + TYPE_OFFSET, target.getByte(offset + TYPE_OFFSET) | HAS_GUARD);
  }

  private static int getGuardLength(int typeByte) {
    return (typeByte & HAS_GUARD) == 0 ? 0 : GUARD_BYTES;
  }

  /** Checks that a whole mutation starts at {@code offset} and ends by {@code endOffset}. */
  static int checkFraming(ByteBuf buffer, int offset, int endOffset) throws IOException {
    int length = endOffset - offset < HEADER_BYTES ? -1 : buffer.getInt(offset);
    if (length < HEADER_BYTES
        || length > endOffset - offset
        || length - HEADER_BYTES
            < buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET)
                + buffer.getUnsignedShort(offset + KEY_LENGTH_OFFSET + 2)
                + getGuardLength(buffer.getByte(offset + TYPE_OFFSET))
                + getEventTimeLength(buffer.getByte(offset + TYPE_OFFSET))) {
      throw new IOException("mutation at offset " + offset + " has an invalid header");
    }
    int typeId = buffer.getUnsignedByte(offset + TYPE_OFFSET) & TYPE_ID_MASK;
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
    int typeByte = buffer.getUnsignedByte(offset + TYPE_OFFSET);
    type = requireNonNull(MutationType.fromId(typeByte & TYPE_ID_MASK));
    eventTimeLength = getEventTimeLength(typeByte);
    guardLength = getGuardLength(typeByte);
    compound = null;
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
    if (length - guardLength > Limits.MAX_MUTATION_BYTES) {
      return describeExcess("mutation", length - guardLength, Limits.MAX_MUTATION_BYTES);
    }
    if (getCellsLength() == 0 && type != MutationType.DELETE) {
      return type + " has no column";
    }
    try {
      String violation =
          type == MutationType.COMPOUND ? getCompound().findViolation() : findCellViolation();
      return violation != null ? violation : findTimestampViolation();
    } catch (IndexOutOfBoundsException e) {
      return type == MutationType.COMPOUND
          ? "compound body is malformed"
          : "cell block is truncated";
    }
  }

  /** Compares with the deadline and not a clock, so that every attempt has the same result. */
  private @Nullable String findTimestampViolation() {
    String violation = null;
    if (mayHaveTimestamps()) {
      LongSummaryStatistics timestamps = summarizeTimestamps();
      violation = findTimeViolation("timestamp", timestamps.getMin(), timestamps.getMax());
    }
    return violation == null && eventTimeLength > 0
        ? findTimeViolation("eventTimeMillis", getEventTimeMillis(), getEventTimeMillis())
        : violation;
  }

  private @Nullable String findTimeViolation(String subject, long minMillis, long maxMillis) {
    if (minMillis < 0) {
      return subject + " " + minMillis + " is negative";
    }
    return maxMillis > getDeadlineMillis() + Limits.MAX_TIMESTAMP_LEAD_MILLIS
        ? subject + " " + maxMillis + " is over a day ahead; its unit must be epoch milliseconds"
        : null;
  }

  private boolean mayHaveTimestamps() {
    return type == MutationType.TIMESTAMPED_PUT || type == MutationType.COMPOUND;
  }

  /** Returns the lowest timestamp that the client gave a cell, or {@link Long#MAX_VALUE}. */
  public long findOldestTimestampMillis() {
    return mayHaveTimestamps() ? summarizeTimestamps().getMin() : Long.MAX_VALUE;
  }

  private LongSummaryStatistics summarizeTimestamps() {
    LongSummaryStatistics timestamps = new LongSummaryStatistics();
    if (type == MutationType.COMPOUND) {
      getCompound().steps().stream()
          .filter(step -> step.kind() == CompoundMutation.Kind.PUT && step.hasTimestamp())
          .forEach(step -> timestamps.accept(step.timestampMillis()));
      return timestamps;
    }
    for (openCells(); cells.next(); ) {
      long timestampMillis = buffer.getLong(cells.getValueOffset());
      if (timestampMillis != NO_TIMESTAMP) {
        timestamps.accept(timestampMillis);
      }
    }
    return timestamps;
  }

  /** Returns which of the {@link Limits} a cell exceeds, or null. */
  public static @Nullable String findCellExcess(int nameLength, int valueLength) {
    if (nameLength > Limits.MAX_COLUMN_NAME_BYTES) {
      return describeExcess("column name", nameLength, Limits.MAX_COLUMN_NAME_BYTES);
    }
    return valueLength > Limits.MAX_CELL_BYTES
        ? describeExcess("cell", valueLength, Limits.MAX_CELL_BYTES)
        : null;
  }

  private @Nullable String findCellViolation() {
    int timestampLength = type == MutationType.TIMESTAMPED_PUT ? Long.BYTES : 0;
    int previousOffset = -1;
    int previousLength = 0;
    long previousPrefix = 0;
    int columnCount = 0;
    for (openCells(); cells.next(); ) {
      if (++columnCount > Limits.MAX_EVALUATED_COLUMN_COUNT
          && type != MutationType.PUT
          && type != MutationType.TIMESTAMPED_PUT) {
        return type + " exceeds the limit of " + Limits.MAX_EVALUATED_COLUMN_COUNT + " columns";
      }
      int nameOffset = cells.getNameOffset();
      int nameLength = cells.getNameLength();
      int valueLength = cells.getValueLength();
      String excess = findCellExcess(nameLength, valueLength - timestampLength);
      if (excess != null) {
        return excess;
      }
      int expectedLength =
          switch (type) {
            case PUT, APPEND, COMPOUND -> valueLength;
            case TIMESTAMPED_PUT -> Math.max(valueLength, Long.BYTES);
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

  /** Decodes the body of a {@link MutationType#COMPOUND}, once for each {@link #wrap}. */
  public CompoundMutation getCompound() {
    if (compound == null) {
      compound = CompoundMutation.decode(buffer.slice(getCellsOffset(), getCellsLength()));
    }
    return compound;
  }

  /** Returns the event time of the idempotency key, or {@link #NO_TIMESTAMP}. */
  public long getEventTimeMillis() {
    return eventTimeLength == 0 ? NO_TIMESTAMP : buffer.getLong(getCellsOffset() - Long.BYTES);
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

  public long getCallerDeadlineMillis() {
    return guardLength == 0 ? NO_CALLER_DEADLINE : buffer.getLong(offset + length - GUARD_BYTES);
  }

  /** Returns the map version of the table's entry for which the client validated the mutation. */
  public long getTableVersion() {
    return guardLength == 0 ? NO_TABLE_VERSION : buffer.getLong(offset + length - Long.BYTES);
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
    return getIdempotencyKeyOffset() + idempotencyKeyLength + eventTimeLength;
  }

  public int getCellsLength() {
    return offset + length - guardLength - getCellsOffset();
  }
}
