package io.rowshard.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowshard drain}, {@code undrain} and {@code decommission}. */
public final class ServerStateCommands {
  private ServerStateCommands() {}

  private abstract static class ServerStateCommand implements Runnable {
    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The server, as 'rowshard status' lists it.")
    String server = "";

    @Mixin AdminOptions options = new AdminOptions();
  }

  /** Prepares a restart. */
  @Command(name = "drain", description = "Moves all ranges off a server, and assigns it no more.")
  public static final class DrainCommand extends ServerStateCommand {
    @Override
    public void run() {
      options.apply(admin -> admin.drainServer(server), "drained " + server);
    }
  }

  /** Ends a drain. */
  @Command(name = "undrain", description = "Lets a drained server take ranges again.")
  public static final class UndrainCommand extends ServerStateCommand {
    @Override
    public void run() {
      options.apply(admin -> admin.undrainServer(server), server + " is active");
    }
  }

  /** Prepares a removal. */
  @Command(
      name = "decommission",
      description = "Moves all ranges and replicas off a server, so that it can be removed.")
  public static final class DecommissionCommand extends ServerStateCommand {
    @Override
    public void run() {
      options.apply(admin -> admin.decommissionServer(server), "decommissioned " + server);
    }
  }
}
