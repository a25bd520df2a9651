package io.rowshard.cli.admin;

import com.google.common.primitives.Booleans;
import io.rowshard.client.Admin;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rowshard drain}, {@code undrain} and {@code decommission}. */
public final class ServerStateCommands {
  private ServerStateCommands() {}

  private abstract static class GroupCommand implements Runnable {
    @Parameters(
        paramLabel = "HOST:PORT",
        arity = "0..*",
        description = "The servers, as 'rowshard status' lists them.")
    List<String> servers = List.of();

    @Option(
        names = "--rack",
        paramLabel = "RACK",
        description = "All servers of this rack, except the decommissioned ones.")
    @Nullable String rack;

    @Option(
        names = "--machine",
        paramLabel = "MACHINE",
        description = "The same for a machine, whose name is its host by default.")
    @Nullable String machine;

    @Mixin AdminOptions options = new AdminOptions();

    @SuppressWarnings("NullAway.Init")
    @Spec
    CommandSpec spec;

    String[] listServers() {
      if (Booleans.countTrue(!servers.isEmpty(), rack != null, machine != null) != 1) {
        throw new ParameterException(
            spec.commandLine(), "Pass one of HOST:PORT, --rack and --machine");
      }
      if (!servers.isEmpty()) {
        return servers.toArray(String[]::new);
      }
      String[] group =
          options.query(Admin::getClusterStatus).getServersList().stream()
              .map(ServerStatus::getServer)
              .filter(this::isSelected)
              .filter(server -> !Topology.isLeaving(server))
              .map(ServerInfo::getClientAddress)
              .toArray(String[]::new);
      if (group.length == 0) {
        String label = rack == null ? "machine='" + machine : "rack='" + rack;
        throw new ParameterException(spec.commandLine(), "No server has " + label + "'");
      }
      return group;
    }

    private boolean isSelected(ServerInfo server) {
      return server.getMachine().equals(machine)
          || (!server.getRack().isEmpty() && server.getRack().equals(rack));
    }
  }

  /** Prepares a restart. */
  @Command(
      name = "drain",
      description = {
        "Moves all ranges off servers, and assigns them no more.",
        "Several servers must be on one machine or in one rack, so that they can stop together."
      })
  public static final class DrainCommand extends GroupCommand {
    @Override
    public void run() {
      String[] group = listServers();
      options.apply(admin -> admin.drainServers(group), "drained " + String.join(", ", group));
    }
  }

  /** Ends a drain. */
  @Command(
      name = "undrain",
      description = "Lets drained servers take ranges again, and waits until they have them.")
  public static final class UndrainCommand extends GroupCommand {
    @Override
    public void run() {
      String[] group = listServers();
      options.apply(
          admin -> admin.undrainServers(group),
          String.join(", ", group) + (group.length == 1 ? " is active" : " are active"));
    }
  }

  /** Prepares a removal. */
  @Command(
      name = "decommission",
      description = "Moves all ranges and replicas off a server, so that it can be removed.")
  public static final class DecommissionCommand implements Runnable {
    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The server, as 'rowshard status' lists it.")
    String server = "";

    @Mixin AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      options.apply(admin -> admin.decommissionServer(server), "decommissioned " + server);
    }
  }
}
