package io.rowshard.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Delays the frames that a client receives, and shares one bandwidth between its connections.
 * Unlike the simulated network, it reports partial frames.
 */
final class SlowDownlink implements Network {
  private static final int TICK_MILLIS = 10;

  private final EventLoop loop;
  private final Network network;
  private final List<SlowConnection> connections = new ArrayList<>();
  private long delayNanos;
  private int bytesPerTick = Integer.MAX_VALUE;
  private long receivedBytes;

  SlowDownlink(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    loop.execute(this::runTick);
  }

  void setLimits(Duration delay, int bytesPerSecond) {
    delayNanos = delay.toNanos();
    bytesPerTick = bytesPerSecond / (1000 / TICK_MILLIS);
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  private void runTick() {
    List<SlowConnection> active = connections.stream().filter(SlowConnection::hasInput).toList();
    active.forEach(connection -> connection.receiveBytes(bytesPerTick / active.size()));
    loop.schedule(MILLISECONDS.toNanos(TICK_MILLIS), this::runTick);
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    SlowConnection connection = new SlowConnection(address, handler);
    connections.add(connection);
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

  private record Frame(ByteBuf content, long dueNanos) {}

  private final class SlowConnection implements Connection, Connection.Handler {
    private final Connection connection;
    private final Connection.Handler handler;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();

    /** The received part of the first frame. */
    private int offset;

    SlowConnection(Address address, Connection.Handler handler) {
      this.handler = handler;
      connection = network.connect(address, this);
    }

    boolean hasInput() {
      return !frames.isEmpty() && frames.element().dueNanos() <= loop.getMonotonicNanos();
    }

    void receiveBytes(int maxBytes) {
      int remainingBytes = maxBytes;
      while (remainingBytes > 0 && hasInput()) {
        ByteBuf content = frames.element().content();
        int byteCount = Math.min(remainingBytes, content.readableBytes() - offset);
        remainingBytes -= byteCount;
        receivedBytes += byteCount;
        offset += byteCount;
        if (offset < content.readableBytes()) {
          handler.onPartialFrame();
        } else {
          frames.remove();
          offset = 0;
          handler.onFrame(content);
        }
      }
    }

    @Override
    public void onOpen() {
      handler.onOpen();
    }

    @Override
    public void onFrame(ByteBuf frame) {
      frames.add(
          new Frame(
              Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)),
              loop.getMonotonicNanos() + delayNanos));
    }

    @Override
    public void onClose(IOException cause) {
      frames.clear();
      handler.onClose(cause);
    }

    @Override
    public void send(ByteBuf frame) {
      connection.send(frame);
    }

    @Override
    public long getPendingBytes() {
      return connection.getPendingBytes();
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return connection.getPeerIdentity();
    }

    @Override
    public String getPeerHost() {
      return connection.getPeerHost();
    }

    @Override
    public void close() {
      frames.clear();
      connection.close();
    }
  }
}
