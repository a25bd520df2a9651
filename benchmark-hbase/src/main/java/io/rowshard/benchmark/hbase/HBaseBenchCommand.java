package io.rowshard.benchmark.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.benchmark.AbstractBenchCommand;
import io.rowshard.benchmark.backend.Backend;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code bench} command for HBase. */
@Command(
    name = "bench-hbase",
    description = "Writes a load to HBase, measures it and verifies every answer.")
public final class HBaseBenchCommand extends AbstractBenchCommand {
  @Option(
      names = "--zookeeper",
      paramLabel = "HOST:PORT",
      scope = ScopeType.INHERIT,
      description = "Default: ${DEFAULT-VALUE}.")
  private String zooKeeperAddress = "127.0.0.1:21000";

  @Option(
      names = "--peer-dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The --dir of hbase-peer. Without it, server CPU is not measured.")
  private @Nullable Path peerDirectory;

  @Option(
      names = "--clients-per-connection",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description =
          "Clients that share sockets and a location cache, but no buffer. Default: ${DEFAULT-VALUE}.")
  private int clientsPerConnection = 10;

  public static void main(String[] arguments) {
    System.exit(execute(new HBaseBenchCommand(), arguments));
  }

  @Override
  protected Backend openBackend() {
    checkArgument(
        clientsPerConnection > 0,
        "--clients-per-connection must be positive; got %s",
        clientsPerConnection);
    return new HBaseBackend(zooKeeperAddress, peerDirectory, clientsPerConnection);
  }

  @Override
  protected List<String> getBackendArguments() {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--zookeeper=" + zooKeeperAddress,
                "--clients-per-connection=" + clientsPerConnection));
    if (peerDirectory != null) {
      arguments.add("--peer-dir=" + peerDirectory);
    }
    return arguments;
  }
}
