package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void kernelAcceptsLinearRetransmissionTimeouts() throws IOException {
    SocketChannel channel = Transport.createSocket(InetAddress.getLoopbackAddress());
    try {
      assertThat(channel.config().getOption(Transport.TCP_THIN_LINEAR_TIMEOUTS)).isZero();
      Transport.enableLinearRetransmissionTimeouts(channel);
      assertThat(channel.config().getOption(Transport.TCP_THIN_LINEAR_TIMEOUTS)).isOne();
    } finally {
      Transport.getNativeSocket(channel).close();
    }
  }
}
