package io.rowshard.server.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.Arrays;

/**
 * The result of a read-modify-write, kept until its client acknowledges it.
 *
 * <pre>
 * sequence:u64 deadlineMillis:u64 kind:u8 payloadLength:u32 payload [keyLength:u16 rowKey]
 * </pre>
 *
 * @param outcome {@code UNKNOWN} makes this its session's outcome floor, which replaces the evicted
 *     outcomes up to {@code sequence}
 * @param rowKey selects the half of a split that keeps the outcome; if it is empty, both do
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
public record RetainedOutcome(
    long sequence, long deadlineMillis, WriteOutcome outcome, byte[] payload, byte[] rowKey) {
  private static final int HEADER_BYTES = 21;
  private static final int HAS_ROW_KEY_FLAG = 0x80;
  private static final int OBJECT_BYTES = 96;
  private static final byte[] EMPTY = {};

  /** The outcome itself, and the checkpoint and its compression buffer during a flush. */
  private static final int COPY_COUNT = 3;

  /** An outcome is stored as its index here, which is independent of the wire format. */
  private static final ImmutableList<WriteOutcome> STORED_OUTCOMES =
      ImmutableList.of(
          WriteOutcome.SAVED,
          WriteOutcome.REJECTED,
          WriteOutcome.DUPLICATE,
          WriteOutcome.UNKNOWN,
          WriteOutcome.KEY_CONFLICT,
          WriteOutcome.KEY_EXPIRED,
          WriteOutcome.REPAIR_PENDING,
          WriteOutcome.EXPIRY_DISPUTED);

  public RetainedOutcome {
    checkArgument(STORED_OUTCOMES.contains(outcome), "outcome %s cannot be retained", outcome);
  }

  static RetainedOutcome createFloor(long sequence, long deadlineMillis) {
    return new RetainedOutcome(sequence, deadlineMillis, WriteOutcome.UNKNOWN, EMPTY, EMPTY);
  }

  public static RetainedOutcome read(ByteBuf source) {
    long sequence = source.readLong();
    long deadlineMillis = source.readLong();
    int kind = source.readUnsignedByte();
    WriteOutcome outcome = parseStoredKind(kind & ~HAS_ROW_KEY_FLAG);
    byte[] payload = ByteBufUtil.getBytes(source.readSlice(source.readInt()));
    byte[] rowKey =
        (kind & HAS_ROW_KEY_FLAG) == 0
            ? EMPTY
            : ByteBufUtil.getBytes(source.readSlice(source.readUnsignedShort()));
    return new RetainedOutcome(sequence, deadlineMillis, outcome, payload, rowKey);
  }

  /** Returns the memory charged for an outcome with {@code dataBytes} of payload and row key. */
  public static long computeMemoryBytes(long dataBytes) {
    return OBJECT_BYTES + COPY_COUNT * dataBytes;
  }

  static WriteOutcome parseStoredKind(int kind) {
    return STORED_OUTCOMES.get(kind);
  }

  int getStoredKind() {
    return STORED_OUTCOMES.indexOf(outcome);
  }

  public boolean isFloor() {
    return outcome == WriteOutcome.UNKNOWN;
  }

  /**
   * Returns what a resolve needs of this outcome. Of a result, that is only whether a compound's
   * condition held. The mutation's type is not stored, so every result is treated as a compound's.
   */
  RetainedOutcome withoutRowData() {
    byte[] purgedPayload =
        outcome.isSaved() && payload.length > 0
            ? CompoundResult.withoutCells(payload[0] != 0).encode()
            : EMPTY;
    return new RetainedOutcome(sequence, deadlineMillis, outcome, purgedPayload, EMPTY);
  }

  /** Returns whether {@link #withoutRowData} has removed a result, which a retry would need. */
  public boolean isResultPurged() {
    return outcome.isSaved() && rowKey.length == 0 && payload.length == CompoundResult.HEADER_BYTES;
  }

  long getMemoryBytes() {
    return computeMemoryBytes(payload.length + rowKey.length);
  }

  int getEncodedBytes() {
    return HEADER_BYTES + payload.length + (rowKey.length == 0 ? 0 : Short.BYTES + rowKey.length);
  }

  public void write(ByteBuf target) {
    target.writeLong(sequence).writeLong(deadlineMillis);
    target.writeByte(getStoredKind() | (rowKey.length == 0 ? 0 : HAS_ROW_KEY_FLAG));
    target.writeInt(payload.length).writeBytes(payload);
    if (rowKey.length > 0) {
      target.writeShort(rowKey.length).writeBytes(rowKey);
    }
  }

  /** Returns whether this may be the outcome of one of the ascending {@code unknownSequences}. */
  boolean isListed(long[] unknownSequences) {
    return isFloor()
        ? unknownSequences.length > 0 && unknownSequences[0] <= sequence
        : Arrays.binarySearch(unknownSequences, sequence) >= 0;
  }
}
