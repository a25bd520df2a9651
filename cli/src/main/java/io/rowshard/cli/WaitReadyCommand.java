package io.rowshard.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.cli.node.NodeState;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard wait-ready}. */
@Command(name = "wait-ready", description = "Waits until a node has joined its cluster.")
final class WaitReadyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HOST:PORT", description = "The node's HTTP port.")
  private @Nullable String address;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Option(names = "--tls-dir", paramLabel = "DIR", description = "Holds an admin or node identity.")
  private @Nullable Path tlsDirectory;

  private String lastFailure = "";

  @Override
  public Integer call() throws IOException {
    checkArgument(timeoutSeconds >= 0, "--timeout=%s must not be negative", timeoutSeconds);
    Address target = Address.parse(requireNonNull(address));
    TlsCredentials credentials = tlsDirectory == null ? null : TlsCredentials.load(tlsDirectory);
    if (!Polling.waitUntil(
        Duration.ofSeconds(timeoutSeconds), () -> isReady(target, credentials))) {
      throw new IOException(
          "%s is not ready after %d s: %s".formatted(target, timeoutSeconds, lastFailure));
    }
    return ExitCode.OK;
  }

  private boolean isReady(Address target, @Nullable TlsCredentials credentials) {
    try {
      lastFailure = "it runs, but has not joined its cluster";
      return NodeState.fetch(target, credentials).ready();
    } catch (IOException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }
}
