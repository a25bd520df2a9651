package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Makes a connection's events available to the test thread. */
final class RecordingHandler implements Connection.Handler {
  final CompletableFuture<Void> opened = new CompletableFuture<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final CompletableFuture<IOException> closed = new CompletableFuture<>();

  @Override
  public void onOpen() {
    opened.complete(null);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    frames.add(ByteBufUtil.getBytes(frame));
  }

  @Override
  public void onClose(IOException cause) {
    closed.complete(cause);
  }
}
