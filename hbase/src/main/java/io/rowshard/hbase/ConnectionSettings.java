package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.hbase.RowshardConnection.BOOTSTRAP_SERVERS_KEY;
import static io.rowshard.hbase.RowshardConnection.LINGER_KEY;
import static io.rowshard.hbase.RowshardConnection.TLS_DIRECTORY_KEY;
import static org.apache.hadoop.hbase.HConstants.DEFAULT_HBASE_CLIENT_OPERATION_TIMEOUT;
import static org.apache.hadoop.hbase.HConstants.HBASE_CLIENT_OPERATION_TIMEOUT;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.TlsSettings;
import io.rowshard.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;

/** The settings that a connection takes from an HBase configuration when it opens. */
record ConnectionSettings(
    Configuration configuration, int operationTimeoutMillis, int lingerMillis, int maxCellBytes) {
  static final String MAX_CELL_BYTES_KEY = "hbase.client.keyvalue.maxsize";

  private static final int DEFAULT_LINGER_MILLIS = 100;
  private static final int DEFAULT_OPERATION_TIMEOUT_MILLIS = 30_000;

  static ConnectionSettings from(Configuration configuration) {
    return new ConnectionSettings(
        configuration,
        readOperationTimeoutMillis(configuration),
        configuration.getInt(LINGER_KEY, DEFAULT_LINGER_MILLIS),
        configuration.getInt(MAX_CELL_BYTES_KEY, 0));
  }

  /** Validates the settings, and returns those that all clients of a connection share. */
  ClientConfig.Builder createClientConfig() {
    String bootstrapServers = configuration.get(BOOTSTRAP_SERVERS_KEY);
    checkArgument(
        bootstrapServers != null,
        "%s is not set; expected host:port,host:port",
        BOOTSTRAP_SERVERS_KEY);
    checkArgument(
        operationTimeoutMillis > lingerMillis
            && operationTimeoutMillis <= Limits.MAX_DELIVERY_TIMEOUT_MILLIS,
        "%s=%s must be above %s=%s and at most %s",
        HBASE_CLIENT_OPERATION_TIMEOUT,
        operationTimeoutMillis,
        LINGER_KEY,
        lingerMillis,
        Limits.MAX_DELIVERY_TIMEOUT_MILLIS);
    ClientConfig.Builder config =
        ClientConfig.builder()
            .bootstrapServers(stripListBrackets(bootstrapServers))
            .deliveryTimeout(Duration.ofMillis(operationTimeoutMillis))
            // HBase's mutators and batches wait for a slow server, and fail no row before the
            // timeout.
            .overflowPolicy(OverflowPolicy.BLOCK);
    String tlsDirectory = configuration.get(TLS_DIRECTORY_KEY);
    if (tlsDirectory != null) {
      return config.tls(TlsSettings.fromDirectory(Path.of(tlsDirectory)));
    }
    Unsupported.rejectIf(
        "kerberos".equalsIgnoreCase(configuration.get("hbase.security.authentication")),
        "hbase.security.authentication=kerberos; set " + TLS_DIRECTORY_KEY);
    Unsupported.rejectIf(
        configuration.getBoolean("hbase.client.netty.tls.enabled", false),
        "hbase.client.netty.tls.enabled=true; set " + TLS_DIRECTORY_KEY);
    return config;
  }

  /** JanusGraph passes {@code a,b} on as {@code [a, b]}. An IPv6 address ends with its port. */
  private static String stripListBrackets(String servers) {
    return servers.startsWith("[") && servers.endsWith("]")
        ? servers.substring(1, servers.length() - 1)
        : servers;
  }

  /**
   * Ignores the 20 minutes of {@code hbase-default.xml}. A merged configuration no longer names
   * that file, so the timeout's source is compared with that of a key which only that file sets.
   */
  private static int readOperationTimeoutMillis(Configuration configuration) {
    int timeoutMillis =
        configuration.getInt(HBASE_CLIENT_OPERATION_TIMEOUT, DEFAULT_OPERATION_TIMEOUT_MILLIS);
    boolean isHBaseDefault =
        timeoutMillis == DEFAULT_HBASE_CLIENT_OPERATION_TIMEOUT
            && Arrays.equals(
                configuration.getPropertySources(HBASE_CLIENT_OPERATION_TIMEOUT),
                configuration.getPropertySources("hbase.defaults.for.version"));
    return isHBaseDefault ? DEFAULT_OPERATION_TIMEOUT_MILLIS : timeoutMillis;
  }
}
