package io.rowshard.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.util.function.Function;

/** A network whose connections end, silently, with their generation of a {@link SupervisedLoop}. */
public final class SupervisedNetwork implements Network {
  private final SupervisedLoop loop;
  private final Network network;

  public SupervisedNetwork(SupervisedLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    SupervisedConnection connection = new SupervisedConnection(address, handler);
    loop.getConnectionClosers().add(connection.closer);
    return connection;
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor) {
    throw new UnsupportedOperationException("a client accepts no connections");
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  private final class SupervisedConnection implements Connection, Connection.Handler {
    private final int generation = loop.getGeneration();
    private final Runnable closer = this::close;
    private final Handler handler;
    private final Connection connection;

    SupervisedConnection(Address address, Handler handler) {
      this.handler = handler;
      connection = network.connect(address, this);
    }

    @Override
    public void send(ByteBuf frame) {
      if (loop.isRunning(generation)) {
        connection.send(frame);
      } else {
        frame.release();
      }
    }

    @Override
    public void sendDeferrable(ByteBuf frame) {
      if (loop.isRunning(generation)) {
        connection.sendDeferrable(frame);
      } else {
        frame.release();
      }
    }

    @Override
    public void setMaxInputDelay(long delayNanos) {
      connection.setMaxInputDelay(delayNanos);
    }

    @Override
    public long getPendingBytes() {
      return connection.getPendingBytes();
    }

    @Override
    public String getPeerHost() {
      return connection.getPeerHost();
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return connection.getPeerIdentity();
    }

    @Override
    public void close() {
      connection.close();
      loop.getConnectionClosers().remove(closer);
    }

    @Override
    public void rejectPeer() {
      connection.rejectPeer();
      close();
    }

    @Override
    public void onOpen() {
      if (loop.isRunning(generation)) {
        handler.onOpen();
      } else {
        close();
      }
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (loop.isRunning(generation)) {
        handler.onFrame(frame);
      }
    }

    @Override
    public void onPartialFrame() {
      if (loop.isRunning(generation)) {
        handler.onPartialFrame();
      }
    }

    @Override
    public void onClose(IOException cause) {
      loop.getConnectionClosers().remove(closer);
      if (loop.isRunning(generation)) {
        handler.onClose(cause);
      }
    }
  }
}
