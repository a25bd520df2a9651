package io.rowshard.cli;

import static java.util.Objects.requireNonNull;

import io.rowshard.node.config.NodeRole;
import io.rowshard.protocol.Release;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rowshard cluster}. */
@Command(name = "cluster", description = "Controls a cluster of processes on this machine.")
final class ClusterCommand {
  @Spec private @Nullable CommandSpec spec;

  /** The option that every subcommand has. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Holds the cluster's data, settings and logs.")
    private @Nullable Path directory;

    Path getPath() {
      return requireNonNull(directory);
    }

    LocalCluster openCluster() throws IOException {
      return LocalCluster.open(getPath());
    }
  }

  @Command(
      name = "start",
      description = "Creates or restarts a cluster, and returns when it is ready.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--servers",
              paramLabel = "N",
              description =
                  "Storage servers, at least 3. A larger number grows an existing cluster. Default: 3.")
          @Nullable Integer serverCount,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              description =
                  "Server i accepts clients on P + i; all ports are below P + 2000. Default: 7400.")
          @Nullable Integer basePort,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description =
                  "Saves a setting, such as server.memory=2GiB, for nodes that start from now on. Repeatable.")
          @Nullable Map<String, String> settings,
      @Option(
              names = "--tls",
              description = "Creates certificates in DIR/tls and requires them on every port.")
          boolean tls)
      throws IOException {
    LocalCluster.Builder builder = LocalCluster.builder(directory.getPath());
    Optional.ofNullable(serverCount).ifPresent(builder::serverCount);
    Optional.ofNullable(basePort).ifPresent(builder::basePort);
    if (settings != null) {
      settings.forEach(builder::setting);
    }
    if (tls) {
      builder.enableTls();
    }
    LocalCluster cluster = builder.build();
    cluster.start();
    PrintWriter output = getOutput();
    if (cluster.confirmTime()) {
      output.println("confirmed this machine's clock after the stop of the cluster");
    }
    output.printf(
        "Rowshard %s is ready: %d servers, %d coordinators%n",
        Release.VERSION, cluster.getServers().size(), cluster.getCoordinators().size());
    output.println("bootstrap servers: " + cluster.getBootstrapServers());
    output.println("status page:       " + cluster.getServers().get(0).getStatusPageUrl());
    output.println("data and logs:     " + cluster.getDirectory());
    output.println(
        "TLS:               "
            + cluster
                .getAdminTlsDirectory()
                .map(admin -> "on; pass --tls-dir " + admin)
                .orElse("off; every user of this machine has full access"));
  }

  @Command(name = "stop", description = "Stops all processes of a cluster. Its data stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    cluster.stop();
    getOutput().println("stopped the cluster in " + cluster.getDirectory());
  }

  @Command(
      name = "pids",
      description =
          "Prints 'role index pid' for each running process, and 'active' after the active coordinator.")
  void printPids(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    Optional<LocalNode> active = cluster.findActiveCoordinator();
    for (LocalNode node : cluster.getNodes()) {
      String suffix = active.equals(Optional.of(node)) ? " active" : "";
      node.findProcess()
          .ifPresent(
              process ->
                  getOutput()
                      .println(
                          node.getRole() + " " + node.getIndex() + " " + process.pid() + suffix));
    }
  }

  @Command(
      name = "start-server",
      description = "Starts a server that is not running, also with an emptied directory.")
  void startServer(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "INDEX", description = "The server's index, from 0.") int index)
      throws IOException {
    startNode(directory.openCluster(), NodeRole.SERVER, index);
  }

  @Command(
      name = "start-coordinator",
      description = "Starts a coordinator that is not running, also with an emptied directory.")
  void startCoordinator(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "INDEX", description = "The coordinator's index, from 0.") int index)
      throws IOException {
    startNode(directory.openCluster(), NodeRole.COORDINATOR, index);
  }

  private void startNode(LocalCluster cluster, NodeRole role, int index) throws IOException {
    LocalNode node = cluster.getNode(role, index);
    boolean ready = cluster.startNode(node);
    getOutput()
        .println(node + (ready ? " is ready" : " is running, and waits to join the cluster"));
  }

  private PrintWriter getOutput() {
    return requireNonNull(spec).commandLine().getOut();
  }
}
