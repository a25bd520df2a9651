package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/** A UDP socket. Its datagrams may be lost, duplicated, reordered or delayed without bound. */
public interface DatagramEndpoint {
  /** Takes ownership of {@code datagram}. A failure to send counts as its loss. */
  void sendDatagram(ByteBuf datagram, InetSocketAddress target);

  void close();
}
