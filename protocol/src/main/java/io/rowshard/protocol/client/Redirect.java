package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The new location of a range, as the payload of {@link WriteOutcome#WRONG_OWNER}: {@code epoch:u32
 * serverId:u32}.
 */
public record Redirect(int epoch, int serverId) {
  private static final int SIZE_BYTES = 2 * Integer.BYTES;

  /** Returns null if the payload is too short to hold a redirect. */
  public static @Nullable Redirect decode(ByteBuf buffer, int offset, int length) {
    return length < SIZE_BYTES
        ? null
        : new Redirect(buffer.getInt(offset), buffer.getInt(offset + Integer.BYTES));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(SIZE_BYTES).putInt(epoch).putInt(serverId).array();
  }
}
