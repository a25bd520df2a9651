package io.rowshard.server.session;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.server.session.SessionTable.Field;
import java.io.IOException;
import java.util.Arrays;

/**
 * The stored form of a range's sessions; see docs/internals/formats/server.md. Every flush writes
 * all of them, so version 4 has varints, which leave nothing for the run's codec to compress.
 */
final class SessionCheckpoint {
  /** See the fields of {@link RangeSessions}. */
  record Floors(long expiredMillis, long outcomeMillis) {}

  /** Receives each session, before its outcomes. */
  interface MarkConsumer {
    void accept(SessionId id, long highestSequence, long deadlineMillis);
  }

  /** Receives the outcomes of a session in sequence order. */
  interface OutcomeConsumer {
    void accept(SessionId id, RetainedOutcome outcome);
  }

  private static final int FIXED_WIDTH_VERSION = 3;
  private static final int COMPACT_VERSION = 4;
  private static final int HEADER_BYTES = 17;
  private static final int FIXED_WIDTH_SESSION_BYTES = 36;

  /** The most by which varints make a session or an outcome longer than fixed widths do. */
  private static final int MAX_VARINT_EXCESS_BYTES = 8;

  /** The memory that is charged for a session's outcomes covers a copy of this size. */
  private static final int MAX_CACHED_BYTES = 256;

  private final Floors floors;
  private final SessionTable table;
  private final long fixedWidthBytes;

  /** {@code outcomeBytes} is the sum of {@link RetainedOutcome#getEncodedBytes} in the table. */
  SessionCheckpoint(Floors floors, SessionTable table, long outcomeBytes) {
    this.floors = floors;
    this.table = table;
    fixedWidthBytes =
        HEADER_BYTES + (long) FIXED_WIDTH_SESSION_BYTES * table.getSessionCount() + outcomeBytes;
  }

  /** Returns version 3, which release 0.2.0 reads. */
  byte[] encodeFixedWidth() {
    ByteBuf target = allocateWithHeader(FIXED_WIDTH_VERSION, fixedWidthBytes);
    for (int slot : table.listUsedSlots()) {
      table.getId(slot).write(target);
      target.writeLong(table.get(slot, Field.HIGHEST_SEQUENCE));
      target.writeLong(table.get(slot, Field.DEADLINE_MILLIS));
      target.writeInt(table.getOutcomeCount(slot));
      if (table.getOutcomeCount(slot) > 0) {
        table.getOutcomes(slot).getAll().forEach(outcome -> outcome.write(target));
      }
    }
    return target.array();
  }

  /** Returns version 4. */
  byte[] encodeCompact() {
    long itemCount = table.getSessionCount() + table.getTotalOutcomeCount();
    byte[] array =
        allocateWithHeader(COMPACT_VERSION, fixedWidthBytes + MAX_VARINT_EXCESS_BYTES * itemCount)
            .array();
    CodedOutputStream target =
        CodedOutputStream.newInstance(array, HEADER_BYTES, array.length - HEADER_BYTES);
    try {
      long previousMillis = 0;
      for (int slot : table.listUsedSlots()) {
        long deadlineMillis = table.get(slot, Field.DEADLINE_MILLIS);
        target.writeFixed64NoTag(table.get(slot, Field.ID_HIGH));
        target.writeFixed64NoTag(table.get(slot, Field.ID_LOW));
        target.writeUInt64NoTag(table.get(slot, Field.HIGHEST_SEQUENCE));
        target.writeSInt64NoTag(deadlineMillis - previousMillis);
        target.writeUInt32NoTag(table.getOutcomeCount(slot));
        previousMillis = deadlineMillis;
        if (table.getOutcomeCount(slot) > 0) {
          writeCompactOutcomes(slot, target, array);
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("checkpoint exceeds its bound of " + array.length, e);
    }
    return Arrays.copyOf(array, HEADER_BYTES + target.getTotalBytesWritten());
  }

  private ByteBuf allocateWithHeader(int formatVersion, long capacityBytes) {
    return Unpooled.wrappedBuffer(new byte[Math.toIntExact(capacityBytes)])
        .clear()
        .writeByte(formatVersion)
        .writeLong(floors.expiredMillis)
        .writeLong(floors.outcomeMillis);
  }

  /** {@code target} writes to {@code array}, behind the header. */
  private void writeCompactOutcomes(int slot, CodedOutputStream target, byte[] array)
      throws IOException {
    byte[] cached = table.getEncodedOutcomes(slot);
    if (cached != null) {
      target.writeRawBytes(cached);
      return;
    }
    int startOffset = HEADER_BYTES + target.getTotalBytesWritten();
    for (RetainedOutcome outcome : table.getOutcomes(slot).getAll()) {
      target.writeUInt64NoTag(table.get(slot, Field.HIGHEST_SEQUENCE) - outcome.sequence());
      target.writeUInt64NoTag(table.get(slot, Field.DEADLINE_MILLIS) - outcome.deadlineMillis());
      target.writeUInt32NoTag(outcome.getStoredKind());
      target.writeByteArrayNoTag(outcome.payload());
      target.writeByteArrayNoTag(outcome.rowKey());
    }
    int endOffset = HEADER_BYTES + target.getTotalBytesWritten();
    if (endOffset - startOffset <= MAX_CACHED_BYTES) {
      table.setEncodedOutcomes(slot, Arrays.copyOfRange(array, startOffset, endOffset));
    }
  }

  /** Passes on the sessions of a checkpoint of any version, and returns its floors. */
  static Floors decode(byte[] checkpoint, MarkConsumer marks, OutcomeConsumer outcomes)
      throws IOException {
    ByteBuf source = Unpooled.wrappedBuffer(checkpoint);
    try {
      int formatVersion = source.readUnsignedByte();
      if (formatVersion < 1 || formatVersion > COMPACT_VERSION) {
        throw new IOException(
            "session checkpoint has format version %d, expected 1 to %d"
                .formatted(formatVersion, COMPACT_VERSION));
      }
      Floors floors = new Floors(source.readLong(), source.readLong());
      if (formatVersion == COMPACT_VERSION) {
        readCompactSessions(
            CodedInputStream.newInstance(checkpoint, HEADER_BYTES, source.readableBytes()),
            marks,
            outcomes);
      } else {
        readFixedWidthSessions(source, marks, outcomes);
      }
      return floors;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException(
          "session checkpoint of %d bytes is malformed".formatted(checkpoint.length), e);
    }
  }

  private static void readFixedWidthSessions(
      ByteBuf source, MarkConsumer marks, OutcomeConsumer outcomes) {
    while (source.isReadable()) {
      SessionId id = SessionId.read(source);
      marks.accept(id, source.readLong(), source.readLong());
      for (int remaining = source.readInt(); remaining > 0; remaining--) {
        outcomes.accept(id, RetainedOutcome.read(source));
      }
    }
  }

  private static void readCompactSessions(
      CodedInputStream source, MarkConsumer marks, OutcomeConsumer outcomes) throws IOException {
    long deadlineMillis = 0;
    while (!source.isAtEnd()) {
      SessionId id = new SessionId(source.readFixed64(), source.readFixed64());
      long sequence = source.readUInt64();
      deadlineMillis += source.readSInt64();
      marks.accept(id, sequence, deadlineMillis);
      for (int remaining = source.readUInt32(); remaining > 0; remaining--) {
        outcomes.accept(
            id,
            new RetainedOutcome(
                sequence - source.readUInt64(),
                deadlineMillis - source.readUInt64(),
                RetainedOutcome.parseStoredKind(source.readUInt32()),
                source.readByteArray(),
                source.readByteArray()));
      }
    }
  }
}
