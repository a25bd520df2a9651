package io.rowshard.protocol.rpc;

import java.io.IOException;

/** The address has led to another node of the cluster, which discards all requests. */
final class WrongNodeException extends IOException {
  private static final long serialVersionUID = 1;

  WrongNodeException(String peerAddress, boolean expectsCoordinator) {
    super(
        "the address leads to the node "
            + peerAddress
            + "; a DNS record may be outdated"
            + (expectsCoordinator
                ? ", or the two nodes' coordinators settings differ in order"
                : ""));
  }
}
