package io.rowshard.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.rowshard.benchmark.BenchCommand;
import io.rowshard.benchmark.report.Report;
import io.rowshard.benchmark.report.Summary;
import io.rowshard.client.RowshardClient;
import io.rowshard.node.config.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rowshard demo}. */
@Command(
    name = "demo",
    description =
        "Starts a temporary cluster, kills a server under load, and verifies every row and counter.")
final class DemoCommand implements Callable<Integer> {
  private static final int SERVER_COUNT = 4;
  private static final int CLIENT_COUNT = 40;
  private static final int ROWS_PER_SECOND = 1_000;
  private static final int LOAD_SECONDS = 10;
  private static final int ROWS_BEFORE_KILL = 4 * ROWS_PER_SECOND;
  private static final int MAX_PORT_ATTEMPTS = 10;
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Uses ports from P to P + 1999. Default: the first free range from 7400.")
  private @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("rowshard-demo-");
    Summary summary;
    try (LocalCluster cluster = buildCluster(directory)) {
      // The nodes do not share this terminal, so an interrupt must stop them from here.
      Thread cleanup = new Thread(() -> discardCluster(cluster));
      Runtime.getRuntime().addShutdownHook(cleanup);
      try {
        printStep(
            "Starting 3 coordinators and %d servers in %s".formatted(SERVER_COUNT, directory));
        cluster.start();
        summary = runLoad(cluster);
      } finally {
        Runtime.getRuntime().removeShutdownHook(cleanup);
      }
    }
    deleteDirectory(directory);
    printStep(
        "Passed: all %,d writes were saved and verified, and every counter is exact"
            .formatted(summary.savedCount()));
    return ExitCode.OK;
  }

  private LocalCluster buildCluster(Path directory) throws IOException {
    LocalCluster.Builder builder =
        LocalCluster.builder(directory)
            .serverCount(SERVER_COUNT)
            .setting("memory", "512MiB")
            // Seven JVMs start at once, and end before the optimizing compiler would pay off.
            .setting(
                "java-options", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-AlwaysPreTouch");
    int firstPort = basePort != null ? basePort : Ports.DEFAULT_CLIENT_PORT;
    for (int attempt = 0; ; attempt++) {
      try {
        return builder.basePort(firstPort + attempt * LocalCluster.PORT_RANGE_SIZE).build();
      } catch (BindException e) {
        if (basePort != null || attempt + 1 == MAX_PORT_ATTEMPTS) {
          deleteDirectory(directory);
          throw e;
        }
      }
    }
  }

  private Summary runLoad(LocalCluster cluster) throws IOException {
    LocalNode target = cluster.getServers().get(1);
    Path reportFile = cluster.getDirectory().resolve("report.json");
    printStep(
        "Writing %,d puts, increments and appends per second from %d clients"
            .formatted(ROWS_PER_SECOND, CLIENT_COUNT));
    CompletableFuture<Integer> benchExitCode =
        CompletableFuture.supplyAsync(
            () ->
                BenchCommand.execute(
                    new BenchCommand(),
                    "--bootstrap-servers=" + cluster.getBootstrapServers(),
                    "--clients=" + CLIENT_COUNT,
                    "--rate=" + ROWS_PER_SECOND,
                    "--ramp=0",
                    "--warm-up=0",
                    "--duration=" + LOAD_SECONDS,
                    "--ranges-per-server=20",
                    "--watch=" + target.getAddress(),
                    "--json=" + reportFile));
    boolean killed;
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      killed =
          Polling.waitUntil(
                  LOAD_TIMEOUT,
                  () -> benchExitCode.isDone() || countWrittenRows(client) >= ROWS_BEFORE_KILL)
              && !benchExitCode.isDone();
    }
    if (killed) {
      printStep("Killing " + target + " (" + target.getAddress() + ") with SIGKILL");
      target.kill();
    }
    String logHint = "; the logs are in " + cluster.getDirectory();
    if (benchExitCode.join() != ExitCode.OK || !killed) {
      throw new IOException("the load or its verification failed" + logHint);
    }
    Summary summary = Report.read(reportFile).summary();
    if (summary.writeErrorCount() + summary.readErrorCount() > 0) {
      throw new IOException(
          "%d writes and %d reads failed%s"
              .formatted(summary.writeErrorCount(), summary.readErrorCount(), logHint));
    }
    return summary;
  }

  private static double countWrittenRows(RowshardClient client) {
    return client.admin().getNodeMetrics().stream()
        .mapToDouble(node -> node.values().getOrDefault("rowshard.server.write.rows", 0.0))
        .sum();
  }

  private static void discardCluster(LocalCluster cluster) {
    try {
      cluster.stop();
      deleteDirectory(cluster.getDirectory());
    } catch (IOException e) {
      System.err.println(
          "error: cannot remove the cluster in " + cluster.getDirectory() + ": " + e);
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void printStep(String text) {
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    output.println("==> " + text);
  }
}
