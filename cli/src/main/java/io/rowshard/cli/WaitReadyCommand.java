package io.rowshard.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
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
  @Parameters(
      paramLabel = "HOST:PORT",
      description = "The node's configured host or its IP address, and its HTTP port.")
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
      NodeState state = NodeState.fetch(target, credentials);
      if (!isRequestedNode(target.host(), state.host())) {
        lastFailure =
            "that name leads to the node with host=%s; correct its DNS record, or if it is an alias, pass the node's host or IP address"
                .formatted(state.host());
        return false;
      }
      lastFailure = "it runs, but has not joined its cluster";
      return state.ready();
    } catch (IOException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }

  /**
   * An outdated DNS record can lead {@code requestedHost} to another node, so it must be that
   * node's name, with or without a domain. An IP address or localhost involves no such record.
   */
  private static boolean isRequestedNode(String requestedHost, String nodeHost) {
    String requestedLabels = Ascii.toLowerCase(requestedHost) + ".";
    String nodeLabels = Ascii.toLowerCase(nodeHost) + ".";
    return nodeHost.isEmpty()
        || InetAddresses.isInetAddress(requestedHost)
        || requestedLabels.equals("localhost.")
        || requestedLabels.startsWith(nodeLabels)
        || nodeLabels.startsWith(requestedLabels);
  }

  /** Parses a duration whose unit defaults to seconds. */
  static final class TimeoutConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return new DurationConverter().convert(text.matches("\\d+") ? text + "s" : text);
    }
  }
}
