package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class NettyNetworkTest {
  private static final int MAX_FRAME_BYTES = 8 << 20;
  private static final byte[] FAILING_REQUEST = {42};

  private final BlockingQueue<Throwable> aborts = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime = NettyRuntime.create("test", aborts::add);
  private final Network network = runtime.createNetwork();
  private Address address;
  private Network.Listener listener;

  @BeforeEach
  void startEchoServer() throws IOException {
    address = findFreeAddress();
    listener = runtime.call(() -> network.listen(address, MAX_FRAME_BYTES, EchoHandler::new));
  }

  @AfterEach
  void closeRuntime() {
    runtime.close();
    assertThat(aborts).isEmpty();
  }

  @Test
  void framesSentBeforeOpeningArriveInOrder() throws Exception {
    Random random = new Random(1);
    List<byte[]> expected = new ArrayList<>();
    for (int size : new int[] {0, 2, 1400, 16 << 10, MAX_FRAME_BYTES, 3, 700_001}) {
      byte[] content = new byte[size];
      random.nextBytes(content);
      expected.add(content);
    }
    RecordingHandler handler = connect(address, expected.toArray(byte[][]::new));
    for (byte[] content : expected) {
      assertThat(handler.frames.take()).isEqualTo(content);
    }
    assertThat(handler.opened).isDone();
  }

  @Test
  void onePollAcceptsAllWaitingConnections() throws Exception {
    int connectionCount = 100;
    EventLoop loop = runtime.getEventLoop();
    CompletableFuture<Integer> acceptedCount = new CompletableFuture<>();
    try (Closer sockets = Closer.create()) {
      runtime.call(
          () -> {
            // The kernel completes these connections while the loop cannot accept them.
            for (int i = 0; i < connectionCount; i++) {
              sockets.register(new Socket(address.host(), address.port()));
            }
            loop.execute(() -> loop.execute(() -> acceptedCount.complete(accepted.size())));
            return loop;
          });
      assertThat(acceptedCount.get()).isEqualTo(connectionCount);
    }
  }

  @Test
  void retainedFrameIsNotOverwrittenByLaterInput() throws Exception {
    BlockingQueue<ByteBuf> frames = new LinkedBlockingQueue<>();
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public void onFrame(ByteBuf frame) {
            frames.add(frame.retain());
          }

          @Override
          public void onClose(IOException cause) {}
        };
    Connection connection = runtime.call(() -> network.connect(address, handler));
    List<ByteBuf> retainedFrames = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      ByteBuf request = encodeFrame(new byte[] {7, (byte) i});
      runtime.getEventLoop().execute(() -> connection.send(request));
      retainedFrames.add(frames.take());
    }
    assertThat(retainedFrames)
        .extracting(frame -> (int) frame.getByte(1))
        .containsExactly(0, 1, 2, 3);
    retainedFrames.forEach(ByteBuf::release);
  }

  @Test
  void inputWaitsForTheNextTimerOnlyIfEveryConnectionPermitsIt() throws Exception {
    try (NettyRuntime caller = NettyRuntime.create("caller", aborts::add)) {
      EventLoop loop = caller.getEventLoop();
      RecordingHandler handler = new RecordingHandler();
      Connection deferrable = caller.call(() -> caller.createNetwork().connect(address, handler));
      Connection urgent =
          caller.call(() -> caller.createNetwork().connect(address, new RecordingHandler()));
      caller.call(() -> loop.schedule(TimeUnit.HOURS.toNanos(1), () -> {}));
      loop.execute(
          () -> {
            deferrable.setMaxInputDelay(TimeUnit.HOURS.toNanos(2));
            deferrable.send(encodeFrame(new byte[] {2}));
          });
      assertThat(handler.frames.take()).containsExactly(2);

      // Without the urgent connection, the loop sleeps through the frame until a task wakes it.
      Thread thread =
          caller.call(
              () -> {
                urgent.close();
                return Thread.currentThread();
              });
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      runtime.call(
          () -> {
            accepted.forEach(connection -> connection.send(encodeFrame(new byte[] {3})));
            return accepted;
          });
      assertThat(handler.frames.poll(100, TimeUnit.MILLISECONDS)).isNull();
      loop.execute(() -> {});
      assertThat(handler.frames.take()).containsExactly(3);
      loop.execute(deferrable::close);
    }
  }

  @Test
  void hostNameIsResolved() throws Exception {
    RecordingHandler handler = connect(new Address("localhost", address.port()), new byte[] {1});
    assertThat(handler.frames.take()).containsExactly(1);
  }

  @Test
  void connectionTriesEveryRecordOfItsHost() throws Exception {
    Network client = createNetworkWithRecords("127.0.0.2", "127.0.0.3", address.host());
    Address name = new Address("servers", address.port());
    assertThat(connect(client, name, new byte[] {1}).frames.take()).containsExactly(1);

    runtime.getEventLoop().execute(listener::close);
    assertThat(connect(client, name).closed.get()).isInstanceOf(ConnectException.class);
  }

  @Test
  void connectionsAfterSilentRecordUseTheNextOne() throws Exception {
    Network client = createNetworkWithRecords("127.0.0.2", address.host());
    Address name = new Address("servers", address.port());
    try (var silentServer = new ServerSocket(name.port(), 1, InetAddress.getByName("127.0.0.2"))) {
      Connection abandoned = runtime.call(() -> client.connect(name, new RecordingHandler()));
      try (Socket unusedSocket = silentServer.accept()) {
        runtime.getEventLoop().execute(abandoned::close);
        for (int i = 0; i < 2; i++) {
          assertThat(connect(client, name, new byte[] {1}).frames.take()).containsExactly(1);
        }
      }
    }
  }

  @Test
  void connectionAfterRejectedPeerUsesTheNextRecord() throws Exception {
    Network client = createNetworkWithRecords("127.0.0.2", address.host());
    Address name = new Address("servers", address.port());
    try (var otherServer = new ServerSocket(name.port(), 1, InetAddress.getByName("127.0.0.2"))) {
      RecordingHandler handler = new RecordingHandler();
      Connection rejected = runtime.call(() -> client.connect(name, handler));
      try (Socket socket = otherServer.accept()) {
        socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
        assertThat(handler.frames.take()).containsExactly(7);
        runtime.getEventLoop().execute(rejected::rejectPeer);
        assertThat(connect(client, name, new byte[] {1}).frames.take()).containsExactly(1);
      }
    }
  }

  @Test
  void acceptedSocketProbesIdlePeerWithinOneMinute() throws Exception {
    connect(address, new byte[] {1}).frames.take();
    // The columns are the local address, the remote one, ESTABLISHED, the queues and the timer.
    Pattern keepAliveTimer =
        Pattern.compile(":%04X \\S+ 01 \\S+ 02:(\\S+)".formatted(address.port()));
    Matcher socket = keepAliveTimer.matcher("");
    while (!socket.reset(Files.readString(Path.of("/proc/net/tcp"))).find()) {
      Thread.sleep(10); // The retransmission timer is shown until the echo is acknowledged.
    }
    long remainingCentiseconds = Long.parseLong(socket.group(1), 16);
    assertThat(remainingCentiseconds).isLessThanOrEqualTo(6_000);
  }

  @Test
  void oversizedFrameClosesOnlyItsConnection() throws Exception {
    RecordingHandler healthy = connect(address, new byte[] {1});
    assertThat(healthy.frames.take()).containsExactly(1);
    assertThat(connect(address, new byte[MAX_FRAME_BYTES + 1]).closed.get()).isNotNull();
    Connection firstPeer = accepted.take();
    runtime.getEventLoop().execute(() -> firstPeer.send(encodeFrame(new byte[] {2})));
    assertThat(healthy.frames.take()).containsExactly(2);
  }

  @Test
  void closedListenerEndsItsConnectionsAndRefusesNewOnes() throws Exception {
    RecordingHandler earlier = connect(address, new byte[] {1});
    earlier.frames.take();
    runtime.getEventLoop().execute(listener::close);
    assertThat(earlier.closed.get()).isNotInstanceOf(ConnectException.class);

    RecordingHandler later = connect(address, new byte[] {1});
    assertThat(later.closed.get()).isInstanceOf(ConnectException.class);
    assertThat(later.opened).isNotDone();
  }

  @Test
  void usedPortIsReportedWithItsAddress() {
    assertThatThrownBy(() -> runtime.call(() -> network.listen(address, 1, EchoHandler::new)))
        .isInstanceOf(BindException.class)
        .hasMessageContaining(address.toString());
  }

  @Test
  void handlerExceptionAbortsAndClosesTheConnection() throws Exception {
    assertThat(connect(address, FAILING_REQUEST).closed.get()).isNotNull();
    assertThat(aborts.take()).hasMessage("handler failure");
  }

  @Test
  void locallyClosedConnectionReportsNoEvent() throws Exception {
    RecordingHandler handler = new RecordingHandler();
    ByteBuf frame = encodeFrame(new byte[] {1});
    runtime.call(
        () -> {
          Connection connection = network.connect(address, handler);
          connection.send(frame);
          connection.close();
          return null;
        });
    connect(address, new byte[] {1}).frames.take();
    assertThat(frame.refCnt()).isZero();
    assertThat(handler.opened).isNotDone();
    assertThat(handler.closed).isNotDone();
  }

  @Test
  void pendingBytesGrowWhileThePeerDoesNotRead() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      Connection peer = accepted.take();
      long pendingBytes =
          runtime.call(
              () -> {
                for (int i = 0; i < 64; i++) {
                  peer.send(encodeFrame(new byte[1 << 20]));
                }
                return peer.getPendingBytes();
              });
      assertThat(pendingBytes).isGreaterThan(32 << 20);
      socket.getInputStream().skipNBytes(64L * ((1 << 20) + Connection.LENGTH_BYTES));
      assertThat(runtime.call(peer::getPendingBytes)).isZero();
    }
  }

  @Test
  void partOfALargeFrameCountsAsProgress() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      Connection peer = accepted.take();
      long initialBytes =
          runtime.call(
              () -> {
                peer.send(encodeFrame(new byte[64 << 20]));
                return peer.getFrameProgressBytes();
              });
      socket.getInputStream().skipNBytes(16 << 20);
      assertThat(runtime.call(peer::getFrameProgressBytes)).isGreaterThan(initialBytes);
    }
  }

  @Test
  void clientPortReassemblesFramesAroundTheSizeOfItsDirectRead() throws Exception {
    Random random = new Random(1);
    int bufferBytes = DirectSocket.MAX_TRANSFER_BYTES;
    try (Socket socket = connectToClientPort(EchoHandler::new)) {
      socket.setTcpNoDelay(true);
      for (int round = 0; round < 200; round++) {
        ByteBuf frames = Unpooled.buffer();
        for (int i = random.nextInt(3); i >= 0; i--) {
          byte[] content = new byte[2 + random.nextInt(3) * (bufferBytes - 8) + random.nextInt(8)];
          random.nextBytes(content);
          frames.writeInt(content.length).writeBytes(content);
        }
        byte[] expected = ByteBufUtil.getBytes(frames);
        int splitOffset = random.nextBoolean() ? 0 : random.nextInt(expected.length);
        socket.getOutputStream().write(expected, 0, splitOffset);
        socket.getOutputStream().write(expected, splitOffset, expected.length - splitOffset);
        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientPortReportsTheEndOfAConnection(boolean isReset) throws Exception {
    RecordingHandler handler = new RecordingHandler();
    try (Socket socket = connectToClientPort(connection -> handler)) {
      socket.setSoLinger(isReset, 0);
      socket.getOutputStream().write(new byte[] {0, 0, 0, 2, 7, 8});
      assertThat(handler.frames.take()).containsExactly(7, 8);
    }
    assertThat(handler.closed.get()).isNotNull();
  }

  @Test
  void clientPortSendsKeepAlivesWhileItsLoopIsBlocked() throws Exception {
    byte[] keepAlive = {0, 0, 0, 1, Connection.KEEP_ALIVE_VERSION};
    Semaphore unblocked = new Semaphore(0);
    try (Socket socket = connectToClientPort(EchoHandler::new)) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      accepted.take();
      CountDownLatch blocked = new CountDownLatch(1);
      runtime
          .getEventLoop()
          .execute(
              () -> {
                blocked.countDown();
                unblocked.acquireUninterruptibly();
              });
      blocked.await();

      output.write(keepAlive);
      assertThat(input.readNBytes(keepAlive.length))
          .as("the answer to a keep-alive")
          .isEqualTo(keepAlive);

      for (int i = 0; i < 2; i++) {
        output.writeInt(MAX_FRAME_BYTES);
        output.write(new byte[MAX_FRAME_BYTES]);
      }
      assertThat(input.readNBytes(keepAlive.length))
          .as("a keep-alive from a full relay")
          .isEqualTo(keepAlive);
      assertThat(input.readNBytes(keepAlive.length)).as("the next one").isEqualTo(keepAlive);
    } finally {
      unblocked.release();
    }
  }

  private Socket connectToClientPort(Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    Address clientAddress = findFreeAddress();
    runtime.call(
        () -> network.listenForClients(clientAddress, MAX_FRAME_BYTES, frame -> 0, acceptor));
    return new Socket(InetAddress.getLoopbackAddress(), clientAddress.port());
  }

  private static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  private Network createNetworkWithRecords(String... literals) {
    InetAddress[] records =
        Arrays.stream(literals).map(InetAddresses::forString).toArray(InetAddress[]::new);
    return new NettyNetwork(
        (NettyEventLoop) runtime.getEventLoop(), null, new HostRecords(host -> records));
  }

  private RecordingHandler connect(Address target, byte[]... contents) throws IOException {
    return connect(network, target, contents);
  }

  private RecordingHandler connect(Network client, Address target, byte[]... contents)
      throws IOException {
    return runtime.call(
        () -> {
          RecordingHandler handler = new RecordingHandler();
          Connection connection = client.connect(target, handler);
          for (byte[] content : contents) {
            connection.send(encodeFrame(content));
          }
          assertThat(handler.opened).isNotDone();
          assertThat(handler.closed).isNotDone();
          return handler;
        });
  }

  private ByteBuf encodeFrame(byte[] content) {
    return network.getAllocator().buffer().writeInt(content.length).writeBytes(content);
  }

  private final class EchoHandler implements Connection.Handler {
    private final Connection connection;

    EchoHandler(Connection connection) {
      this.connection = connection;
      accepted.add(connection);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      byte[] content = ByteBufUtil.getBytes(frame);
      if (Arrays.equals(content, FAILING_REQUEST)) {
        throw new IllegalStateException("handler failure");
      }
      connection.send(encodeFrame(content));
    }

    @Override
    public void onClose(IOException cause) {}
  }
}
