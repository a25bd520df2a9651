package io.rowshard.protocol.rpc;

import org.jspecify.annotations.Nullable;

/** One connection of an {@link RpcServer}, as its handlers see it. */
public interface RpcPeer {
  /** Returns the caller's IP address or host name. */
  String getHost();

  /** Returns the size of all responses so far. */
  long getSentBytes();

  /** Returns the part of those responses that waits in this process for the peer to read. */
  long getPendingBytes();

  /** See {@link io.rowshard.runtime.Connection#getFrameProgressBytes}. */
  long getFrameProgressBytes();

  /** Returns how much of all responses has left this process. */
  default long getTransmittedBytes() {
    return getSentBytes() - getPendingBytes() + getFrameProgressBytes();
  }

  /** Returns the state that a handler keeps for this connection, or null. */
  @Nullable Object getAttachment();

  void setAttachment(Object attachment);

  /** Sets the task that runs after each response that may leave {@code minPendingBytes} unread. */
  void setBacklogListener(int minPendingBytes, Runnable listener);

  boolean isConnected();

  /** Replaces the task that runs when the caller closes the connection, or it fails. */
  void setDisconnectListener(Runnable listener);

  /** Closes the connection, which leaves the outcome of all its calls indeterminate. */
  void close();
}
