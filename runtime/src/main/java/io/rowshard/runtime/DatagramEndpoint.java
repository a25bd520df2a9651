package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/**
 * A UDP socket. Its datagrams may be lost, duplicated, reordered or delayed without bound.
 *
 * <p>A <em>burst</em> is a buffer of consecutive datagrams, of which all but the last have {@link
 * #MAX_DATAGRAM_BYTES}. Linux can pass one through its network stack as a single packet.
 */
public interface DatagramEndpoint {
  /** Fits an MTU of 1,500 bytes with IPv6, and one of 1,450 with IPv4. */
  int MAX_DATAGRAM_BYTES = 1400;

  /** Takes ownership of {@code burst}. A failure to send counts as its loss. */
  void sendBurst(ByteBuf burst, InetSocketAddress target);

  void close();

  /** Consumes the next datagram of {@code burst}. */
  static ByteBuf readDatagram(ByteBuf burst) {
    return burst.readSlice(Math.min(MAX_DATAGRAM_BYTES, burst.readableBytes()));
  }
}
