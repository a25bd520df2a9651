package io.rowshard.runtime;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.List;

/** A TCP endpoint. Each connection resolves the host, and tries its DNS records in turn. */
public record Address(String host, int port) {
  /**
   * Parses {@code host:port}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Address parse(String text) {
    HostAndPort parsed = HostAndPort.fromString(text.strip());
    if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
      throw new IllegalArgumentException("address '" + text + "' must have the form host:port");
    }
    return new Address(parsed.getHost(), parsed.getPort());
  }

  /** Parses {@code host:port,host:port}, and ignores empty elements. */
  public static List<Address> parseList(String text) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(text)
        .map(Address::parse)
        .toList();
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
