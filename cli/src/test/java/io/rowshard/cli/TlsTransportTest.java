package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Uses the JDK's TLS implementation as the peer of a port that echoes frames. */
@Timeout(60)
final class TlsTransportTest {
  private final BlockingQueue<Throwable> aborts = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime = NettyRuntime.create("tls", aborts::add);
  private final BlockingQueue<Connection> echoedConnections = new LinkedBlockingQueue<>();
  private final CompletableFuture<IOException> closeCause = new CompletableFuture<>();
  private final Random random = new Random(1);
  private FragmentingSocket transport;
  private SSLSocket socket;
  private Network network;
  private SSLSocketFactory socketFactory;

  /** Confined to the server's loop. */
  private Runnable frameListener = () -> {};

  @BeforeEach
  void connectToEchoServer(@TempDir Path directory) throws Exception {
    CertificateAuthority.create(directory.resolve("authority"), Duration.ofDays(10))
        .issueCertificate(
            new PeerIdentity(Role.NODE, "node"),
            List.of(),
            Instant.now().plus(Duration.ofDays(1)),
            directory.resolve("node"));
    TlsCredentials credentials = TlsCredentials.load(directory.resolve("node"));
    network = runtime.createNetwork(credentials);
    socketFactory = credentials.createSslContext(Role.NODE).getSocketFactory();
    Address address = findFreeAddress();
    runtime.call(
        () -> network.listen(address, 1 << 20, connection -> new EchoHandler(network, connection)));
    transport = new FragmentingSocket(address);
    socket =
        (SSLSocket) socketFactory.createSocket(transport, address.host(), address.port(), true);
    assertEcho(100);
  }

  @AfterEach
  void closeRuntime() throws IOException {
    transport.close();
    runtime.close();
    assertThat(aborts).isEmpty();
  }

  @Test
  void recordsThatArriveInPartsAndKeyUpdatesKeepTheStreamIntact() throws IOException {
    for (int i = 0; i < 300; i++) {
      if (i % 20 == 19) {
        socket.startHandshake(); // In TLS 1.3, this updates the keys of both directions.
      }
      assertEcho(2 + random.nextInt(1 << random.nextInt(17)));
    }
  }

  @Test
  void frameOvertakesABacklogOfHandshakes() throws Exception {
    List<Socket> starting = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      for (int i = 0; i < 100; i++) {
        starting.add(closer.register(new Socket(transport.getInetAddress(), transport.getPort())));
      }
      assertEcho(100);
      assertEcho(100); // The server has accepted all sockets.
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      ByteBuffer hello = ByteBuffer.allocate(1 << 15);
      engine.wrap(ByteBuffer.allocate(0), hello);
      CompletableFuture<Long> answeredCount = new CompletableFuture<>();

      // The loop is blocked until the handshakes, and then the frame, wait in their sockets.
      runtime.call(
          () -> {
            for (Socket other : starting) {
              other.getOutputStream().write(hello.array(), 0, hello.position());
            }
            frameListener = () -> answeredCount.complete(countReadableSockets(starting));
            return sendFrame(100);
          });

      assertThat(answeredCount.get()).isZero();
      for (Socket other : starting) {
        assertThat(other.getInputStream().read())
            .as("the type of a handshake record")
            .isEqualTo(22);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void clientPortGrantsDatagramsWithANewKey() throws Exception {
    Address address = findFreeAddress();
    runtime.call(
        () ->
            network.listenForClients(
                address, 1 << 20, frame -> 1_000, accepted -> new EchoHandler(network, accepted)));
    Set<ByteBuffer> keys = new HashSet<>();
    for (int i = 0; i < 2; i++) {
      try (Socket client = socketFactory.createSocket(address.host(), address.port())) {
        // The control frame that asks for datagrams, and a deferrable frame.
        client
            .getOutputStream()
            .write(HexFormat.of().parseHex("0000000701feffffffff01" + "000000020000"));
        DataInputStream input = new DataInputStream(client.getInputStream());
        byte[] grant = input.readNBytes(input.readInt());

        assertThat(grant).startsWith(HexFormat.of().parseHex("01feffffffff02")).hasSize(7 + 8 + 16);
        assertThat(keys.add(ByteBuffer.wrap(grant, 7 + 8, 16))).isTrue();
      }
    }
  }

  private static Address findFreeAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", probe.getLocalPort());
    }
  }

  private static long countReadableSockets(List<Socket> sockets) {
    long readableCount = 0;
    try {
      for (Socket each : sockets) {
        readableCount += Integer.signum(each.getInputStream().available());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return readableCount;
  }

  @Test
  void recordThatTheSocketAcceptsInPartPrecedesLaterFrames() throws Exception {
    List<byte[]> expectedFrames = new ArrayList<>();
    Connection connection = echoedConnections.take();
    for (int queuedCount = 0; queuedCount < 3; ) {
      expectedFrames.add(sendFrame(15_000));
      echoedConnections.take();
      queuedCount += runtime.call(connection::getPendingBytes) > 0 ? 1 : 0;
    }
    for (byte[] expected : expectedFrames) {
      assertThat(receiveFrame()).isEqualTo(expected);
    }
    assertEcho(100);
  }

  @Test
  void alteredRecordClosesTheConnectionAndIsNotDelivered() throws Exception {
    transport.altersLastByte = true;
    sendFrame(100);
    assertThat(closeCause.get()).isInstanceOf(SSLException.class);
    assertThat(echoedConnections).hasSize(1);
  }

  @Test
  void frameBeforeTheCloseIsDelivered() throws Exception {
    sendFrame(100);
    socket.shutdownOutput();
    closeCause.get();
    assertThat(echoedConnections).hasSize(2);
  }

  /** An {@link SSLException} would be logged as the refusal of a certificate. */
  @Test
  void replyAfterThePeersCloseIsNoTlsFailure() throws Exception {
    transport.omitsFin = true;
    // The loop is blocked meanwhile, so one read returns both the frame and the close_notify alert.
    runtime.call(
        () -> {
          sendFrame(100);
          socket.shutdownOutput();
          return true;
        });
    assertThat(closeCause.get()).isInstanceOf(EOFException.class);
    assertThat(echoedConnections).hasSize(2);
  }

  private void assertEcho(int byteCount) throws IOException {
    byte[] expected = sendFrame(byteCount);
    assertThat(receiveFrame()).isEqualTo(expected);
  }

  private byte[] sendFrame(int byteCount) throws IOException {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + byteCount).putInt(byteCount).put(content).array());
    return content;
  }

  private byte[] receiveFrame() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  /** Sends each TLS record in two parts, which the peer usually reads separately. */
  private final class FragmentingSocket extends Socket {
    boolean altersLastByte;
    boolean omitsFin;

    FragmentingSocket(Address address) throws IOException {
      super(address.host(), address.port());
      setTcpNoDelay(true);
    }

    @Override
    public void shutdownOutput() throws IOException {
      if (!omitsFin) {
        super.shutdownOutput();
      }
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new DataOutputStream(super.getOutputStream()) {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
          if (altersLastByte) {
            bytes[offset + length - 1] ^= 1;
          }
          int firstLength = random.nextInt(length);
          out.write(bytes, offset, firstLength);
          LockSupport.parkNanos(200_000);
          out.write(bytes, offset + firstLength, length - firstLength);
        }
      };
    }
  }

  private final class EchoHandler implements Connection.Handler {
    private final Network network;
    private final Connection connection;

    EchoHandler(Network network, Connection connection) {
      this.network = network;
      this.connection = connection;
    }

    @Override
    public void onFrame(ByteBuf frame) {
      frameListener.run();
      byte[] content = ByteBufUtil.getBytes(frame);
      connection.send(
          network.getAllocator().ioBuffer().writeInt(content.length).writeBytes(content));
      echoedConnections.add(connection);
    }

    @Override
    public void onClose(IOException cause) {
      closeCause.complete(cause);
    }
  }
}
