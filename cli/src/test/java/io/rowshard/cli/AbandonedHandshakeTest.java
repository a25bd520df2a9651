package io.rowshard.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A caller closes its connection after the server has received its first handshake record. */
@Timeout(60)
final class AbandonedHandshakeTest {
  private final BlockingQueue<Throwable> aborts = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime = NettyRuntime.create("tls", aborts::add);
  private final RecordingHandler firstHandler = new RecordingHandler();
  private final RecordingHandler retryHandler = new RecordingHandler();
  private TlsCredentials credentials;
  private Network network;
  private ServerSocket listener;
  private Socket accepted;
  private byte[] firstByte;
  private Connection firstConnection;

  @BeforeEach
  void abandonHandshake(@TempDir Path directory) throws Exception {
    CertificateAuthority.create(directory.resolve("authority"), Duration.ofDays(10))
        .issueCertificate(
            new PeerIdentity(Role.NODE, "node"),
            List.of(),
            Instant.now().plus(Duration.ofDays(1)),
            directory.resolve("node"));
    credentials = TlsCredentials.load(directory.resolve("node"));
    network = runtime.createNetwork(credentials);
    listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
    listener.setSoTimeout(30_000);
    firstConnection = connectAndSend(firstHandler, 1);
    acceptSocket();
    closeConnection(firstConnection);
  }

  @AfterEach
  void closeRuntime() throws IOException {
    runtime.close();
    accepted.close();
    listener.close();
    assertThat(aborts).isEmpty();
    assertThat(firstHandler.values).isEmpty();
    assertThat(firstHandler.closeCause).isNotDone();
  }

  @Test
  void lastRetryContinuesTheHandshakeAndSendsOnlyItsOwnFrames() throws Exception {
    closeConnection(connectAndSend(firstHandler, 2));
    connectAndSend(retryHandler, 3);
    closeConnection(firstConnection);

    try (SSLSocket socket = answerHandshake()) {
      assertThat(receiveValue(socket)).isEqualTo(3);
      for (int value = 0; value < 3; value++) {
        socket.getOutputStream().write(ByteBuffer.allocate(8).putInt(4).putInt(value).array());
        assertThat(retryHandler.values.poll(30, SECONDS)).isEqualTo(value);
      }
    }
    assertThat(retryHandler.closeCause.get()).isNotNull();
  }

  @Test
  void socketClosesAfterItsHandshakeWithoutARetry() throws Exception {
    try (SSLSocket socket = answerHandshake()) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void failureOfTheHandshakeReachesTheRetry() throws Exception {
    connectAndSend(retryHandler, 2);
    accepted.close();

    assertThat(retryHandler.closeCause.get()).hasMessageContaining("handshake was interrupted");
  }

  @Test
  void retryAfterAFailedHandshakeOpensANewSocket() throws Exception {
    accepted.shutdownOutput();
    accepted.getInputStream().readAllBytes();
    accepted.close();

    connectAndSend(retryHandler, 2);
    acceptSocket();
    try (SSLSocket socket = answerHandshake()) {
      assertThat(receiveValue(socket)).isEqualTo(2);
    }
  }

  private Connection connectAndSend(RecordingHandler handler, int value) throws IOException {
    Address address = new Address("127.0.0.1", listener.getLocalPort());
    return runtime.call(
        () -> {
          Connection connection = network.connect(address, handler);
          connection.send(network.getAllocator().ioBuffer().writeInt(4).writeInt(value));
          return connection;
        });
  }

  private void closeConnection(Connection connection) throws IOException {
    runtime.call(
        () -> {
          connection.close();
          return true;
        });
  }

  private void acceptSocket() throws IOException {
    accepted = listener.accept();
    accepted.setSoTimeout(30_000);
    firstByte = accepted.getInputStream().readNBytes(1);
  }

  private SSLSocket answerHandshake() throws IOException {
    SSLSocket socket =
        (SSLSocket)
            credentials
                .createSslContext(Role.NODE)
                .getSocketFactory()
                .createSocket(accepted, new ByteArrayInputStream(firstByte), true);
    socket.setNeedClientAuth(true);
    return socket;
  }

  private static int receiveValue(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    assertThat(input.readInt()).isEqualTo(Integer.BYTES);
    return input.readInt();
  }

  private static final class RecordingHandler implements Connection.Handler {
    final BlockingQueue<Integer> values = new LinkedBlockingQueue<>();
    final CompletableFuture<IOException> closeCause = new CompletableFuture<>();

    @Override
    public void onFrame(ByteBuf frame) {
      values.add(frame.readInt());
    }

    @Override
    public void onClose(IOException cause) {
      closeCause.complete(cause);
    }
  }
}
