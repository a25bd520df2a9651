package io.rowshard.cli.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.coordinator.zookeeper.CoordinatorProcess;
import io.rowshard.runtime.FileDisk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code rowshard coordinator}. */
@Command(name = "coordinator", description = "Runs a coordinator in the foreground.")
public final class CoordinatorCommand extends NodeCommand {
  public CoordinatorCommand() {
    super(NodeRole.COORDINATOR);
  }

  @Override
  Supplier<NodeState> startNode(
      NodeConfig config,
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      MeterRegistry registry)
      throws IOException {
    FileDisk directoryLock = FileDisk.open(config.getDataDirectory());
    CoordinatorProcess coordinator =
        CoordinatorProcess.start(
            config.createCoordinatorConfig(),
            config.getDataDirectory(),
            credentials,
            runtime.getEventLoop(),
            runtime.createNetwork(credentials),
            registry);
    return () -> {
      Reference.reachabilityFence(directoryLock); // Collecting it would release the lock.
      return new NodeState(PID, coordinator.isReady(), coordinator.isActive());
    };
  }
}
