package io.rowshard.server.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.client.WriteOutcome;

/**
 * The result of an increment or append, kept until its client acknowledges it.
 *
 * <p>Its encoding is {@code sequence:u64 deadlineMillis:u64 outcome:u8 payloadLength:u32 payload}.
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is never modified or compared.
public record RetainedOutcome(
    long sequence, long deadlineMillis, WriteOutcome outcome, byte[] payload) {
  private static final int HEADER_BYTES = 21;

  /** An outcome is stored as its index here, which is independent of the wire format. */
  private static final ImmutableList<WriteOutcome> STORED_OUTCOMES =
      ImmutableList.of(WriteOutcome.SAVED, WriteOutcome.REJECTED, WriteOutcome.DUPLICATE);

  public RetainedOutcome {
    checkArgument(STORED_OUTCOMES.contains(outcome), "outcome %s cannot be retained", outcome);
  }

  public static RetainedOutcome read(ByteBuf source) {
    long sequence = source.readLong();
    long deadlineMillis = source.readLong();
    WriteOutcome outcome = STORED_OUTCOMES.get(source.readUnsignedByte());
    byte[] payload = ByteBufUtil.getBytes(source.readSlice(source.readInt()));
    return new RetainedOutcome(sequence, deadlineMillis, outcome, payload);
  }

  int getEncodedBytes() {
    return HEADER_BYTES + payload.length;
  }

  public void write(ByteBuf target) {
    target
        .writeLong(sequence)
        .writeLong(deadlineMillis)
        .writeByte(STORED_OUTCOMES.indexOf(outcome));
    target.writeInt(payload.length).writeBytes(payload);
  }
}
