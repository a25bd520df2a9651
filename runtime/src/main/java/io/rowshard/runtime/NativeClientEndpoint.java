package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The UDP socket of a {@link DatagramClient}. It needs no channel, because it queues nothing. */
final class NativeClientEndpoint implements DatagramEndpoint, EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(NativeClientEndpoint.class);

  /** Holds one datagram to or from each of 1,000 servers, if the kernel permits this size. */
  private static final int BUFFER_BYTES = 1 << 20;

  private static final int MAX_READS_PER_EVENT = 64;

  private final IoLoop ioLoop;
  private final Socket socket;
  private final Consumer<ByteBuf> receiver;
  private @Nullable IoRegistration registration;
  private boolean isSegmenting;

  private NativeClientEndpoint(IoLoop ioLoop, Socket socket, Consumer<ByteBuf> receiver) {
    this.ioLoop = ioLoop;
    this.socket = socket;
    this.receiver = receiver;
  }

  /** Call this on {@code ioLoop}, where a registration completes before it returns. */
  static DatagramEndpoint open(IoLoop ioLoop, Consumer<ByteBuf> receiver) throws IOException {
    NativeClientEndpoint endpoint = null;
    try {
      endpoint = new NativeClientEndpoint(ioLoop, Socket.newSocketDgram(), receiver);
      endpoint.registerSocket();
      return endpoint;
    } catch (IOException | ChannelException | UncheckedIOException e) {
      if (endpoint != null) {
        endpoint.close();
      }
      throw new IOException("cannot open a UDP socket: " + e.getMessage(), e);
    }
  }

  private void registerSocket() throws IOException {
    socket.setReceiveBufferSize(BUFFER_BYTES);
    socket.setSendBufferSize(BUFFER_BYTES);
    isSegmenting = Transport.trySetUdpOption(socket, Transport.UDP_SEGMENT, MAX_DATAGRAM_BYTES);
    Future<IoRegistration> result = ioLoop.register(this);
    if (!result.isSuccess()) {
      throw new IOException("cannot register the socket", result.cause());
    }
    registration = result.getNow();
    registration.submit(EpollIoOps.EPOLLIN);
  }

  @Override
  public void sendBurst(ByteBuf burst, InetSocketAddress target) {
    if (isSegmenting) {
      try {
        Transport.sendPacket(socket, burst, target);
      } catch (IOException e) {
        LOG.debug("Disabling UDP segmentation, which the route to {} may lack", target, e);
        isSegmenting = !Transport.trySetUdpOption(socket, Transport.UDP_SEGMENT, 0);
      }
    }
    Transport.sendDatagrams(socket, burst, target);
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    try {
      for (int i = 0; i < MAX_READS_PER_EVENT && socket.isOpen(); i++) {
        ByteBuf input = ioLoop.getSocketBuffers().getInputBuffer();
        int byteCount =
            input.hasMemoryAddress()
                ? socket.recvAddress(input.memoryAddress(), 0, input.capacity())
                : socket.recv(input.nioBuffer(0, input.capacity()), 0, input.capacity());
        if (byteCount <= 0) {
          return;
        }
        receiver.accept(input.writerIndex(byteCount));
      }
    } catch (IOException e) {
      LOG.debug("Cannot receive a datagram", e);
    } catch (Throwable unexpected) {
      ioLoop.reportFailure(unexpected);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a UDP socket", e);
    }
  }
}
