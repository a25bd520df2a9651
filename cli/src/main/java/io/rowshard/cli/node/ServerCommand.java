package io.rowshard.cli.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.TlsCredentials;
import io.rowshard.server.StorageServer;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code rowshard server}. A server has no shutdown procedure: stopping it equals a crash. */
@Command(name = "server", description = "Runs a storage server in the foreground.")
public final class ServerCommand extends NodeCommand {
  public ServerCommand() {
    super(NodeRole.SERVER);
  }

  @Override
  Supplier<NodeState> startNode(
      NodeConfig config,
      Disk disk,
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      MeterRegistry registry)
      throws IOException {
    StorageServer server =
        runtime.call(
            () ->
                StorageServer.start(
                    config.createServerConfig(),
                    runtime.getEventLoop(),
                    runtime.createNetwork(credentials),
                    disk,
                    registry));
    return () -> new NodeState(PID, server.isReady(), false);
  }
}
