package io.rowshard.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.DeliveryBatcher;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A connection of a client port, whose frames pass through the production relay's batcher. */
final class RelayedConnection implements Connection, Connection.Handler {
  private final SimulatedProcess process;
  private final Connection socket;
  private final DeliveryBatcher.Source source;
  private final ToLongFunction<ByteBuf> maxDelayNanos;
  private final Handler handler;
  private boolean isClosed;

  RelayedConnection(
      SimulatedProcess process,
      Connection socket,
      DeliveryBatcher.Source source,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Handler> acceptor) {
    this.process = process;
    this.socket = socket;
    this.source = source;
    this.maxDelayNanos = maxDelayNanos;
    this.handler = acceptor.apply(this);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    long delayNanos =
        frame.readableBytes() <= DeliveryBatcher.MAX_FRAME_BYTES
            ? maxDelayNanos.applyAsLong(frame)
            : 0;
    byte[] content = ByteBufUtil.getBytes(frame);
    Runnable delivery =
        () -> {
          if (!isClosed) {
            Endpoint.passFrame(handler, content);
          }
        };
    if (delayNanos > 0) {
      source.deliverWithin(delayNanos, process.getMonotonicNanos(), delivery);
    } else {
      source.deliverNow(delivery);
    }
  }

  @Override
  public void onClose(IOException cause) {
    source.deliverNow(
        () -> {
          if (!isClosed) {
            isClosed = true;
            handler.onClose(cause);
          }
        });
  }

  @Override
  public void send(ByteBuf frame) {
    socket.send(frame);
  }

  @Override
  public long getPendingBytes() {
    return socket.getPendingBytes();
  }

  @Override
  public String getPeerHost() {
    return socket.getPeerHost();
  }

  @Override
  public PeerIdentity getPeerIdentity() {
    return socket.getPeerIdentity();
  }

  @Override
  public void close() {
    isClosed = true;
    socket.close();
  }
}
