package io.rowshard.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.WriteOutcome;

/**
 * The result of an increment or append, kept until its client acknowledges it.
 *
 * <p>Its encoding is {@code sequence:u64 deadlineMillis:u64 rejected:u8 payloadLength:u32 payload}.
 */
@SuppressWarnings("ArrayRecordComponent")
public // The payload is never modified or compared.
record RetainedOutcome(long sequence, long deadlineMillis, boolean rejected, byte[] payload) {
  public static RetainedOutcome read(ByteBuf source) {
    long sequence = source.readLong();
    long deadlineMillis = source.readLong();
    boolean rejected = source.readBoolean();
    byte[] payload = ByteBufUtil.getBytes(source.readSlice(source.readInt()));
    return new RetainedOutcome(sequence, deadlineMillis, rejected, payload);
  }

  public void write(ByteBuf target) {
    target.writeLong(sequence).writeLong(deadlineMillis).writeBoolean(rejected);
    target.writeInt(payload.length).writeBytes(payload);
  }

  public WriteOutcome getOutcome() {
    return rejected ? WriteOutcome.REJECTED : WriteOutcome.SAVED;
  }
}
