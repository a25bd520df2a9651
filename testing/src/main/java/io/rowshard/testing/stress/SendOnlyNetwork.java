package io.rowshard.testing.stress;

import com.google.common.io.Closer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.function.Function;

/** A network whose sockets are never read, like those of a client that hangs. */
final class SendOnlyNetwork implements Network, AutoCloseable {
  private final Closer sockets = Closer.create();
  private boolean hasSendFailed;

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    try {
      return new SendOnlyConnection(sockets.register(new Socket(address.host(), address.port())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    throw new IOException("a send-only network cannot listen on " + address);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  /** Returns whether a send has found its connection closed since the previous call. */
  boolean takeSendFailure() {
    boolean hasFailed = hasSendFailed;
    hasSendFailed = false;
    return hasFailed;
  }

  @Override
  public void close() throws IOException {
    sockets.close();
  }

  private final class SendOnlyConnection implements Connection {
    private final Socket socket;

    SendOnlyConnection(Socket socket) {
      this.socket = socket;
    }

    @Override
    public void send(ByteBuf frame) {
      try {
        frame.readBytes(socket.getOutputStream(), frame.readableBytes());
      } catch (IOException e) {
        hasSendFailed = true;
      } finally {
        frame.release();
      }
    }

    @Override
    public long getPendingBytes() {
      return 0;
    }

    @Override
    public String getPeerHost() {
      return "peer";
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return PeerIdentity.UNAUTHENTICATED;
    }

    @Override
    public void close() {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
