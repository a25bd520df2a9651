package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The start of every datagram: {@code version:u8 connectionId:u64 sequence:u64 messageBytes:u16
 * fragmentIndex:u8}. One fragment of a message follows, or the padding of a probe.
 *
 * @param sequence the number of frames that the sender has sent before this one
 * @param messageBytes the size of all fragments together, or 0 for a probe and its response
 */
record DatagramHeader(long connectionId, long sequence, int messageBytes, int fragmentIndex) {
  static final int VERSION = 1;
  static final int HEADER_BYTES = 20;

  static final int FRAGMENT_BYTES = DatagramEndpoint.MAX_DATAGRAM_BYTES - HEADER_BYTES;

  /** TCP's initial congestion window, which also limits the burst of an idle connection. */
  static final int MAX_FRAGMENT_COUNT = 10;

  static DatagramHeader createProbe(long connectionId) {
    return new DatagramHeader(connectionId, 0, 0, 0);
  }

  /** Moves {@code datagram} to its fragment. Returns null if it is malformed. */
  static @Nullable DatagramHeader read(ByteBuf datagram) {
    if (datagram.readableBytes() < HEADER_BYTES || datagram.readByte() != VERSION) {
      return null;
    }
    DatagramHeader header =
        new DatagramHeader(
            datagram.readLong(),
            datagram.readLong(),
            datagram.readUnsignedShort(),
            datagram.readUnsignedByte());
    boolean isValid =
        header.isProbe()
            || (header.getFragmentCount() <= MAX_FRAGMENT_COUNT
                && header.fragmentIndex < header.getFragmentCount()
                && header.getFragmentBytes() == datagram.readableBytes());
    return isValid ? header : null;
  }

  ByteBuf write(ByteBuf datagram) {
    return datagram
        .writeByte(VERSION)
        .writeLong(connectionId)
        .writeLong(sequence)
        .writeShort(messageBytes)
        .writeByte(fragmentIndex);
  }

  boolean isProbe() {
    return messageBytes == 0;
  }

  int getFragmentCount() {
    return (messageBytes + FRAGMENT_BYTES - 1) / FRAGMENT_BYTES;
  }

  int getFragmentOffset() {
    return fragmentIndex * FRAGMENT_BYTES;
  }

  int getFragmentBytes() {
    return Math.min(FRAGMENT_BYTES, messageBytes - getFragmentOffset());
  }
}
