package io.rowshard.benchmark;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.RowshardBackend;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.TlsSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code rowshard bench}. */
@Command(
    name = "bench",
    subcommands = ModelCommand.class,
    description = "Writes a load to a cluster, measures it and verifies every answer.")
public final class BenchCommand extends AbstractBenchCommand {
  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT,...",
      scope = ScopeType.INHERIT,
      description = "Any storage servers. Default: ${DEFAULT-VALUE}.")
  private String bootstrapServers = "127.0.0.1:7400";

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "Holds ca.crt, and tls.crt and tls.key of an admin identity.")
  private @Nullable Path tlsDirectory;

  @Option(
      names = "--io-threads",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "Client I/O threads in each process. Default: half its cores, at most 4.")
  private @Nullable Integer ioThreadCount;

  public static void main(String[] arguments) {
    System.exit(execute(new BenchCommand(), arguments));
  }

  @Override
  protected Backend openBackend() {
    int defaultCount = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
    return new RowshardBackend(
        this::createConfig,
        OptionRanges.requireRange(
            "--io-threads", requireNonNullElse(ioThreadCount, defaultCount), 1, 256));
  }

  @Override
  protected List<String> getBackendArguments() {
    List<String> arguments = new ArrayList<>(List.of("--bootstrap-servers=" + bootstrapServers));
    if (tlsDirectory != null) {
      arguments.add("--tls-dir=" + tlsDirectory);
    }
    if (ioThreadCount != null) {
      arguments.add("--io-threads=" + ioThreadCount);
    }
    return arguments;
  }

  private ClientConfig.Builder createConfig() {
    ClientConfig.Builder config = ClientConfig.builder().bootstrapServers(bootstrapServers);
    return tlsDirectory == null ? config : config.tls(TlsSettings.fromDirectory(tlsDirectory));
  }
}
