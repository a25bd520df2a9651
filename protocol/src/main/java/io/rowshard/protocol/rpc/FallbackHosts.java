package io.rowshard.protocol.rpc;

import io.rowshard.runtime.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * The IP addresses of nodes whose DNS records may be outdated. Connections alternate between a
 * node's name and its fallback while they fail. The name is tried first, and once it has led to the
 * node, the fallback is discarded.
 */
final class FallbackHosts {
  private record Fallback(Address endpoint, boolean isSelected) {}

  private final Map<Address, Fallback> fallbacks = new HashMap<>();

  void setFallback(Address address, String host) {
    fallbacks.put(address, new Fallback(new Address(host, address.port()), false));
  }

  /** Returns where the next connection to the node with {@code address} should go. */
  Address selectEndpoint(Address address) {
    Fallback fallback = fallbacks.get(address);
    return fallback != null && fallback.isSelected() ? fallback.endpoint() : address;
  }

  void recordAttempt(Address address, Address endpoint, boolean isSuccess) {
    boolean usedName = endpoint.equals(address);
    if (!isSuccess) {
      fallbacks.computeIfPresent(
          address, (unused, fallback) -> new Fallback(fallback.endpoint(), usedName));
    } else if (usedName) {
      fallbacks.remove(address);
    }
  }
}
