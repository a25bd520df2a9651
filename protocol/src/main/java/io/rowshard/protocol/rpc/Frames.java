package io.rowshard.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.Connection;
import java.io.IOException;

/**
 * The header of every frame: {@code length:u32 version:u8 tag:u8 callId:u32}, then the body. A
 * request's tag is its method. A response's tag is {@link #OK}, or an error code whose body is a
 * UTF-8 message. For {@code OVERLOADED}, {@code retryAfterMillis:u16} precedes the message.
 *
 * <p>A frame with only the version is a keep-alive, which a server answers with another.
 */
final class Frames {
  static final int OK = 0;

  /** The tag of a handshake, in both directions. Its frame keeps this layout in every release. */
  static final int HANDSHAKE = 255;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = Connection.LENGTH_BYTES + 6;

  private Frames() {}

  static <T> ByteBuf encode(
      ByteBufAllocator allocator, int tag, int callId, Codec<T> codec, T body) {
    ByteBuf frame = allocator.ioBuffer(HEADER_BYTES + codec.estimateSize(body));
    frame.writeInt(0).writeByte(VERSION).writeByte(tag).writeInt(callId);
    codec.encode(body, frame);
    return frame.setInt(0, frame.readableBytes() - Connection.LENGTH_BYTES);
  }

  static long getMaxDelayNanos(ByteBuf frame, RpcServer.DeferralRule rule) {
    int bodyOffset = frame.readerIndex() + HEADER_BYTES - Connection.LENGTH_BYTES;
    return bodyOffset + Short.BYTES > frame.writerIndex()
        ? 0
        : rule.getMaxDelayNanos(
            frame.getUnsignedByte(frame.readerIndex() + 1), frame.getUnsignedShort(bodyOffset));
  }

  /** Moves to the body and returns true if {@code frame} is a handshake. */
  static boolean trySkipHandshakeHeader(ByteBuf frame) {
    int headerBytes = HEADER_BYTES - Connection.LENGTH_BYTES;
    if (frame.readableBytes() < headerBytes
        || frame.getUnsignedByte(frame.readerIndex() + 1) != HANDSHAKE) {
      return false;
    }
    frame.skipBytes(headerBytes);
    return true;
  }

  /** Checks the version and returns the tag. The call ID is next. */
  static int readTag(ByteBuf frame) throws IOException {
    int version = frame.readUnsignedByte();
    if (version != VERSION) {
      throw new IOException("frame has version " + version + ", expected " + VERSION);
    }
    return frame.readUnsignedByte();
  }
}
