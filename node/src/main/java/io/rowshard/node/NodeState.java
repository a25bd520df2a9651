package io.rowshard.node;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * The body of a node's {@code /health} and {@code /ready} responses.
 *
 * @param host the host of the node's configured address, or empty for release 0.2.0
 * @param ready whether a server has joined the cluster, or a coordinator belongs to a quorum
 * @param active whether the node is the active coordinator
 * @param coordinators as the node is configured
 */
public record NodeState(
    long pid, String host, boolean ready, boolean active, List<Address> coordinators) {
  private static final int TIMEOUT_MILLIS = 2_000;

  /** Requests the state of the node whose HTTP port is {@code address}. */
  public static NodeState fetch(Address address, @Nullable TlsCredentials credentials)
      throws IOException {
    URI uri = URI.create((credentials == null ? "http://" : "https://") + address + "/health");
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    if (credentials != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(credentials.createSslContext(Role.NODE).getSocketFactory());
    }
    try (InputStream body = connection.getInputStream()) {
      Map<String, String> fields =
          Splitter.on('\n')
              .omitEmptyStrings()
              .withKeyValueSeparator('=')
              .split(new String(body.readNBytes(4096), StandardCharsets.UTF_8));
      return new NodeState(
          Long.parseLong(fields.getOrDefault("pid", "")),
          fields.getOrDefault("host", ""),
          Boolean.parseBoolean(fields.get("ready")),
          Boolean.parseBoolean(fields.get("active")),
          Splitter.on(',')
              .splitToStream(fields.getOrDefault("coordinators", ""))
              .map(Address::parse)
              .toList());
    } catch (IllegalArgumentException e) {
      throw new IOException(uri + " is not a Rowshard node", e);
    } finally {
      connection.disconnect();
    }
  }

  public String format() {
    return "pid=%d\nhost=%s\nready=%b\nactive=%b\ncoordinators=%s\n"
        .formatted(pid, host, ready, active, Joiner.on(',').join(coordinators));
  }
}
