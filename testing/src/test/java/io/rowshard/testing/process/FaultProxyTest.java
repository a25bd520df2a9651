package io.rowshard.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class FaultProxyTest {
  @Test
  void bytesOfAnUnidentifiedCallerCrossNoPartition() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FaultProxy proxy = new FaultProxy(Map::of)) {
      proxy.forwardPort("coordinator", listener.getLocalPort());
      proxy.blockLinks((sender, receiver) -> sender.equals("server"));
      try (Socket caller = new Socket(FaultProxy.HOST, listener.getLocalPort());
          Socket target = listener.accept()) {
        caller.getOutputStream().write(7);

        target.setSoTimeout(2_000);
        assertThatThrownBy(target.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);
        proxy.heal();
        target.setSoTimeout(60_000);
        assertThat(target.getInputStream().read()).isEqualTo(7);
      }
    }
  }
}
