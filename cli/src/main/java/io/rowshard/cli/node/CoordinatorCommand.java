package io.rowshard.cli.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.coordinator.zookeeper.CoordinatorProcess;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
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
      Disk disk,
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      MeterRegistry registry)
      throws IOException {
    CoordinatorProcess coordinator =
        CoordinatorProcess.start(
            config.createCoordinatorConfig(),
            config.getDataDirectory(),
            credentials,
            runtime,
            registry);
    return () -> new NodeState(PID, coordinator.isReady(), coordinator.isActive());
  }
}
