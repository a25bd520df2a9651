package io.rowshard.cli;

import static java.util.Objects.requireNonNull;

import io.rowshard.cli.node.DurationConverter;
import io.rowshard.node.NodeState;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard wait-ready}. */
@Command(name = "wait-ready", description = "Waits until a node has joined its cluster.")
final class WaitReadyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HOST:PORT", description = "The node's HTTP port.")
  private @Nullable String address;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2min",
      converter = TimeoutConverter.class,
      description = "Such as 30s; a number without a unit is seconds. Default: ${DEFAULT-VALUE}.")
  private Duration timeout = Duration.ZERO;

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      defaultValue = "${env:ROWSHARD_TLS_DIR}",
      description = "Holds an admin or node identity. Default: ROWSHARD_TLS_DIR, or no TLS.")
  private @Nullable Path tlsDirectory;

  private String lastFailure = "";

  @Override
  public Integer call() throws IOException {
    Address target = Address.parse(requireNonNull(address));
    TlsCredentials credentials = tlsDirectory == null ? null : TlsCredentials.load(tlsDirectory);
    if (!Polling.waitUntil(timeout, () -> isReady(target, credentials))) {
      throw new IOException(
          "%s is not ready after %s: %s"
              .formatted(target, DurationConverter.format(timeout), lastFailure));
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

  /** Parses a duration whose unit defaults to seconds. */
  static final class TimeoutConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return new DurationConverter().convert(text.matches("\\d+") ? text + "s" : text);
    }
  }
}
