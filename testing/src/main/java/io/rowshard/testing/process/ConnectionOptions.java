package io.rowshard.testing.process;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.TlsSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that use a running cluster. */
final class ConnectionOptions {
  @Option(
      names = "--bootstrap-servers",
      required = true,
      description = "host:port,... of any servers.")
  private String bootstrapServers = "";

  @Option(names = "--tls-dir", description = "Holds ca.crt, tls.crt and tls.key of an admin.")
  private @Nullable Path tlsDirectory;

  ClientConfig.Builder configureClient() {
    ClientConfig.Builder config = ClientConfig.builder().bootstrapServers(bootstrapServers);
    return tlsDirectory == null ? config : config.tls(TlsSettings.fromDirectory(tlsDirectory));
  }
}
