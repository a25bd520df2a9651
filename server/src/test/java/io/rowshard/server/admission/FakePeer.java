package io.rowshard.server.admission;

import io.rowshard.protocol.rpc.RpcPeer;
import org.jspecify.annotations.Nullable;

/** A connection whose client reads only when a test says so. */
final class FakePeer implements RpcPeer {
  private @Nullable Object attachment;
  private Runnable backlogListener = () -> {};
  private long sentBytes;
  private long pendingBytes;
  private boolean isClosed;

  void sendResponse(int byteCount) {
    sentBytes += byteCount;
    pendingBytes += byteCount;
    backlogListener.run();
  }

  void readResponse(int byteCount) {
    pendingBytes -= byteCount;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public String getHost() {
    return "client";
  }

  @Override
  public long getSentBytes() {
    return sentBytes;
  }

  @Override
  public long getFrameProgressBytes() {
    return 0;
  }

  @Override
  public long getPendingBytes() {
    return isClosed ? 0 : pendingBytes;
  }

  @Override
  public @Nullable Object getAttachment() {
    return attachment;
  }

  @Override
  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  @Override
  public void setBacklogListener(int minPendingBytes, Runnable listener) {
    backlogListener = listener;
  }

  @Override
  public boolean isConnected() {
    return !isClosed;
  }

  @Override
  public void setDisconnectListener(Runnable listener) {}

  @Override
  public void close() {
    isClosed = true;
  }
}
