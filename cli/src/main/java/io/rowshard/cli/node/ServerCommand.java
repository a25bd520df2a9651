package io.rowshard.cli.node;

import io.rowshard.node.config.NodeRole;
import picocli.CommandLine.Command;

/** {@code rowshard server}. */
@Command(
    name = "server",
    description = "Runs a storage server in the foreground, or one for each of several disks.")
public final class ServerCommand extends NodeCommand {
  public ServerCommand() {
    super(NodeRole.SERVER);
  }
}
