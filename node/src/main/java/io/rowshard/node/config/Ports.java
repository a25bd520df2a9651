package io.rowshard.node.config;

import io.rowshard.coordinator.zookeeper.CoordinatorProcess;

/** The default ports, as offsets from the port in a node's address. */
public final class Ports {
  public static final int DEFAULT_CLIENT_PORT = 7400;
  public static final int PEER_OFFSET = 500;
  public static final int SERVER_HTTP_OFFSET = 1000;
  public static final int COORDINATOR_HTTP_OFFSET = CoordinatorProcess.PORT_COUNT;

  private Ports() {}
}
