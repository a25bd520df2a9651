package io.rowshard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.io.Closer;
import io.rowshard.node.NodeState;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class MonitoringEndpointTest {
  /** Below the backlog of the listening socket, so that the endpoint accepts them in order. */
  private static final int CONNECTIONS_PER_ROUND = 40;

  private static final int ROUND_COUNT = 10;

  @Test
  @ExpectedToFail(
      value = "At its limit of 64 connections, the JDK's server closes the newest one",
      withExceptions = MultipleFailuresError.class)
  void silentConnectionsDoNotBlockHealth() throws IOException {
    Address address = startEndpoint();
    assertThat(requestHealth(address)).startsWith("HTTP/1.1 200");

    try (Closer sockets = Closer.create()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int index = 0; index < CONNECTIONS_PER_ROUND; index++) {
          sockets.register(new Socket(address.host(), address.port()));
        }

        String response = requestHealth(address);

        assertThat(response).matches("(?s)|HTTP/1.1 200.*");
        assertSoftly(softly -> softly.assertThat(response).isNotEmpty());
      }
    }
  }

  private static Address startEndpoint() throws IOException {
    NodeState state = new NodeState(1, "host", /* ready= */ true, /* active= */ false, List.of());
    MonitoringEndpoint endpoint = new MonitoringEndpoint(Runnable::run, () -> state, () -> "");
    // The ports lie below the ephemeral range, so that no outgoing connection can take one.
    for (int port = 18_900; ; port++) {
      Address address = new Address("127.0.0.1", port);
      try {
        endpoint.listen(address, null, null);
        return address;
      } catch (BindException e) {
        assertThat(port).as("the first free port").isLessThan(18_950);
      }
    }
  }

  /** Returns the response, which is empty if the endpoint has closed the connection. */
  private static String requestHealth(Address address) throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(60_000);
      try {
        socket.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
      } catch (SocketException e) {
        return "";
      }
    }
  }
}
