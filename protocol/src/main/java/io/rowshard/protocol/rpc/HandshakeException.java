package io.rowshard.protocol.rpc;

import java.io.IOException;

/** The peer has another cluster or an incompatible protocol version, and discards all requests. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  public HandshakeException(String message) {
    super(message);
  }
}
