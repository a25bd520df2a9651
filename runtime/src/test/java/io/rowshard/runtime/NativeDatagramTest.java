package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Exchanges deferrable frames with an echo server over real sockets. */
@Timeout(60)
final class NativeDatagramTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final BlockingQueue<Throwable> aborts = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime = NettyRuntime.create("test", aborts::add);
  private final Network network = runtime.createNetwork();
  private final RecordingHandler handler = new RecordingHandler();
  private final Random random = new Random(1);
  private Address address;
  private Network.Listener listener;
  private Connection connection;

  @BeforeEach
  void choosePort() throws IOException {
    assumeTrue(Epoll.isAvailable());
    try (ServerSocket probe = new ServerSocket(0, 1, LOOPBACK)) {
      address = new Address(LOOPBACK.getHostAddress(), probe.getLocalPort());
    }
  }

  @AfterEach
  void closeRuntime() {
    runtime.close();
    assertThat(aborts).isEmpty();
  }

  @Test
  void requestsUseDatagramsBesideMalformedOnes() throws Exception {
    connectToEchoServer();
    try (DatagramSocket other = new DatagramSocket(0, LOOPBACK)) {
      while (runtime.call(listener::getDatagramCounts).requestCount() < 100) {
        byte[] bytes = new byte[random.nextInt(3) * random.nextInt(2_000)];
        random.nextBytes(bytes);
        other.send(new DatagramPacket(bytes, bytes.length, LOOPBACK, address.port()));
        assertEcho();
      }
    }
  }

  @Test
  void serverWhoseUdpPortIsTakenUsesTcp() throws Exception {
    try (DatagramSocket unused = new DatagramSocket(address.port(), LOOPBACK)) {
      connectToEchoServer();
      for (int i = 0; i < 10; i++) {
        assertEcho();
      }
      assertThat(runtime.call(listener::getDatagramCounts)).isEqualTo(DatagramServer.Counts.ZERO);
    }
  }

  @Test
  void invalidControlFrameClosesOnlyItsConnection() throws Exception {
    connectToEchoServer();
    for (int type = 0; type < 5; type++) {
      // As a repeated frame, this is ahead of the sequence.
      ByteBuf frame = Unpooled.buffer().writeInt(15).writeShort(0x01FE).writeInt(-1);
      frame.writeByte(type == FrameSequencer.OPEN ? 255 : type).writeLong(1);
      RecordingHandler otherHandler = new RecordingHandler();
      runtime.getEventLoop().execute(() -> network.connect(address, otherHandler).send(frame));

      assertThat(otherHandler.closed.get()).isNotNull();
      assertEcho();
    }
  }

  private void connectToEchoServer() throws IOException {
    listener =
        runtime.call(
            () -> network.listenForClients(address, 1 << 20, frame -> 1_000_000, this::createEcho));
    connection = runtime.call(() -> network.connect(address, handler));
  }

  /** Answers with the first 8 bytes of each frame and its last 8. */
  private Connection.Handler createEcho(Connection accepted) {
    return new Connection.Handler() {
      @Override
      public void onFrame(ByteBuf frame) {
        // A port without datagrams passes on the request for them, which RPC refuses.
        if (frame.readableBytes() >= 16) {
          accepted.send(Unpooled.buffer().writeInt(16).writeBytes(getEnds(frame)));
        }
      }

      @Override
      public void onClose(IOException cause) {}
    };
  }

  private static byte[] getEnds(ByteBuf content) {
    byte[] ends = new byte[16];
    content.getBytes(content.readerIndex(), ends, 0, 8);
    content.getBytes(content.writerIndex() - 8, ends, 8, 8);
    return ends;
  }

  private void assertEcho() throws InterruptedException {
    byte[] content = new byte[16 + random.nextInt(15_000)];
    random.nextBytes(content);
    ByteBuf frame = Unpooled.buffer().writeInt(content.length).writeBytes(content);
    runtime.getEventLoop().execute(() -> connection.sendDeferrable(frame));
    assertThat(handler.frames.take()).isEqualTo(getEnds(Unpooled.wrappedBuffer(content)));
  }
}
