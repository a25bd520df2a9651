package io.rowshard.cli.data;

import com.google.common.base.Splitter;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TlsSettings;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of every command that connects to a cluster. */
public final class ClientOptions {
  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:ROWSHARD_BOOTSTRAP_SERVERS:-127.0.0.1:7400}",
      description = "Any storage servers. Default: ROWSHARD_BOOTSTRAP_SERVERS, or 127.0.0.1:7400.")
  private String bootstrapServers = "";

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      defaultValue = "${env:ROWSHARD_TLS_DIR}",
      description = "Holds ca.crt, tls.crt and tls.key. Default: ROWSHARD_TLS_DIR, or no TLS.")
  private @Nullable Path tlsDirectory;

  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  /** Connects with a timeout that suits a person waiting at a terminal. */
  public RowshardClient connect() {
    return connect(Duration.ofSeconds(15));
  }

  public RowshardClient connect(Duration defaultTimeout) {
    return RowshardClient.connect(createConfigBuilder(defaultTimeout).build());
  }

  /** Disregards {@code --timeout}. */
  public RowshardClient connectWithTimeout(Duration fixedTimeout) {
    return RowshardClient.connect(
        createConfigBuilder(fixedTimeout).deliveryTimeout(fixedTimeout).build());
  }

  public List<Address> listBootstrapServers() {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(bootstrapServers)
        .map(Address::parse)
        .toList();
  }

  public @Nullable TlsCredentials loadCredentials() throws IOException {
    return tlsDirectory == null ? null : TlsCredentials.load(tlsDirectory);
  }

  public Duration getTimeout(Duration defaultTimeout) {
    return timeoutOption.getTimeout(defaultTimeout);
  }

  ClientConfig.Builder createConfigBuilder(Duration defaultTimeout) {
    Duration deliveryTimeout = getTimeout(defaultTimeout);
    ClientConfig.Builder config =
        ClientConfig.builder().bootstrapServers(bootstrapServers).deliveryTimeout(deliveryTimeout);
    return tlsDirectory == null ? config : config.tls(TlsSettings.fromDirectory(tlsDirectory));
  }
}
