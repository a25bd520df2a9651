package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.rowshard.gateway.GatewayConfig;
import io.rowshard.gateway.GatewayServer;
import io.rowshard.node.config.ConfigException;
import io.rowshard.node.config.NodeConfig;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code rowshard gateway}. Only this command has the gateway's jars on its class path, so no field
 * or method signature here may name their types.
 */
@Command(name = "gateway", description = "Serves the gRPC API in the foreground.")
public final class GatewayCommand implements Callable<Integer> {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final int HTTP_PORT_OFFSET = 1000;
  private static final int MAX_PORT = 65_535;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Option(names = "--port", paramLabel = "PORT", description = "The gRPC port. Default: 7300.")
  private int port = 7300;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serves /metrics, /health and /ready. Default: --port plus 1000.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "The interface of both ports. Default: 127.0.0.1.")
  private String listenHost = "127.0.0.1";

  @Option(
      names = "--insecure",
      description = "Permits an interface other than loopback without TLS.")
  private boolean isInsecure;

  @Option(
      names = "--max-calls",
      paramLabel = "N",
      description = "The limit on open calls; a write stream is one. Default: 1024.")
  private int maxCallCount = 1024;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(maxCallCount > 0, "--max-calls=%s must be positive", maxCallCount);
    Address address = createAddress("--port", port);
    Address httpAddress =
        createAddress("--http-port", httpPort == null ? port + HTTP_PORT_OFFSET : httpPort);
    TlsCredentials credentials = clientOptions.loadCredentials();
    if (credentials != null) {
      checkNodeRole(credentials);
    } else if (!isInsecure) {
      NodeConfig.checkLoopback(listenHost);
    }
    GatewayServer.runGateway(
        new GatewayConfig(
            address,
            httpAddress,
            credentials,
            () -> clientOptions.createConfigBuilder(DEFAULT_TIMEOUT),
            maxCallCount));
    return ExitCode.OK;
  }

  private Address createAddress(String flag, int value) {
    checkArgument(
        value >= 1 && value <= MAX_PORT, "%s=%s must be from 1 to %s", flag, value, MAX_PORT);
    return new Address(listenHost, value);
  }

  private static void checkNodeRole(TlsCredentials credentials) {
    try {
      credentials.verify(Role.NODE);
    } catch (CertificateException e) {
      throw new ConfigException(
          "a gateway needs a node's certificate in --tls-dir: "
              + Throwables.getRootCause(e).getMessage());
    }
  }
}
