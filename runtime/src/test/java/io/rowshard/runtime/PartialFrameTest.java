package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Frames that arrive in parts, on real sockets. */
@Timeout(60)
final class PartialFrameTest {
  private static final int FRAME_BYTES = 1 << 20;

  private final NettyRuntime runtime = NettyRuntime.create("partial-frames", NettyRuntime::halt);
  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Void> partialFrame = new CompletableFuture<>();
  private final CompletableFuture<Integer> firstFrameBytes = new CompletableFuture<>();
  private final BlockingQueue<Integer> frameSizes = new LinkedBlockingQueue<>();
  private final Connection.Handler handler =
      new Connection.Handler() {
        @Override
        public void onPartialFrame() {
          partialFrame.complete(null);
        }

        @Override
        public void onFrame(ByteBuf frame) {
          firstFrameBytes.complete(frame.readableBytes());
          frameSizes.add(frame.readableBytes());
        }

        @Override
        public void onClose(IOException cause) {
          firstFrameBytes.completeExceptionally(cause);
        }
      };

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    runtime.close();
  }

  @Test
  void callerLearnsOfAnIncompleteResponse() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address("127.0.0.1", listener.getLocalPort());
      runtime.call(() -> runtime.createNetwork().connect(address, handler));

      startFrame(listener.accept());

      assertThat(partialFrame).succeedsWithin(Duration.ofSeconds(50));
      assertThat(firstFrameBytes).isNotDone();
    }
  }

  @Test
  void clientPortSendsKeepAlivesWhileARequestArrives() throws Exception {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), listenForClients());
    startFrame(socket);
    DataInputStream input = new DataInputStream(socket.getInputStream());

    while (input.available() == 0) {
      socket.getOutputStream().write(0);
      Thread.sleep(10);
    }

    assertThat(input.readInt()).isOne();
    assertThat(input.readByte()).isEqualTo(Connection.KEEP_ALIVE_VERSION);
  }

  @Test
  void concurrentLargeRequestsKeepTheirConnections() throws Exception {
    int port = listenForClients();
    // Each of up to two relays has a budget of 16 MiB.
    for (int i = 0; i < 96; i++) {
      startFrame(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    for (Socket socket : sockets) {
      socket.getOutputStream().write(new byte[FRAME_BYTES / 2]);
    }
    for (int round = 0; round < 3_000 && !firstFrameBytes.isDone(); round++) {
      for (Socket socket : sockets) {
        socket.getOutputStream().write(new byte[100]);
      }
      Thread.sleep(10);
    }

    assertThat(firstFrameBytes).isNotDone();
  }

  @Test
  void pausedRequestGetsKeepAlivesAndResumesWhenIdleSendersAreClosed() throws Exception {
    int port = listenForClients();
    // Each of up to two relays grants 16 frames.
    for (int i = 0; i < 33; i++) {
      startFrame(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    Socket paused = null;
    for (int index = 0; paused == null || paused.getInputStream().available() == 0; index++) {
      paused = sockets.get(index % sockets.size());
      Thread.sleep(1);
    }

    paused.getOutputStream().write(new byte[FRAME_BYTES - 1]);

    assertThat(frameSizes.take()).isEqualTo(FRAME_BYTES);
    assertThat(firstFrameBytes)
        .failsWithin(Duration.ofSeconds(50))
        .withThrowableThat()
        .withMessageContaining("is idle");
  }

  @Test
  void fastRequestPassesSlowOnesWithoutClosingThem() throws Exception {
    int port = listenForClients();
    // Each of up to two relays grants 16 frames.
    for (int i = 0; i < 40; i++) {
      startFrame(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    List<Socket> slowSockets = List.copyOf(sockets);
    for (Socket socket : slowSockets) {
      // A keep-alive shows that the frame has its reservation.
      while (socket.getInputStream().available() == 0) {
        sendSingleBytes(slowSockets);
      }
    }
    Socket fastSocket = new Socket(InetAddress.getLoopbackAddress(), port);
    startFrame(fastSocket);
    FutureTask<Socket> transfer =
        new FutureTask<>(
            () -> {
              fastSocket.getOutputStream().write(new byte[FRAME_BYTES - 1]);
              return fastSocket;
            });
    new Thread(transfer).start();

    while (!firstFrameBytes.isDone()) {
      sendSingleBytes(slowSockets);
    }

    assertThat(firstFrameBytes).isCompletedWithValue(FRAME_BYTES);
  }

  private static void sendSingleBytes(List<Socket> senders) throws Exception {
    for (Socket socket : senders) {
      socket.getOutputStream().write(0);
    }
    Thread.sleep(10);
  }

  private void startFrame(Socket socket) throws IOException {
    sockets.add(socket);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(FRAME_BYTES);
    output.writeByte(0);
  }

  private int listenForClients() throws IOException {
    Address address;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", probe.getLocalPort());
    }
    runtime.call(
        () ->
            runtime
                .createNetwork()
                .listenForClients(address, FRAME_BYTES, frame -> 0, connection -> handler));
    return address.port();
  }
}
