package io.rowshard.cli.node;

import io.rowshard.node.config.NodeRole;
import picocli.CommandLine.Command;

/** {@code rowshard coordinator}. */
@Command(name = "coordinator", description = "Runs a coordinator in the foreground.")
public final class CoordinatorCommand extends NodeCommand {
  public CoordinatorCommand() {
    super(NodeRole.COORDINATOR);
  }
}
