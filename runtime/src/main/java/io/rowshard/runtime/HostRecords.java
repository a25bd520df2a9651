package io.rowshard.runtime;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Resolves host names, and decides in which order a connection tries their DNS records. */
final class HostRecords {
  /** A blocking DNS lookup. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final Resolver resolver;

  /** Confined to the event loop. */
  private final Map<Address, InetAddress> lastFailedRecords = new HashMap<>();

  HostRecords(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Blocks, and may run on any thread. */
  List<InetAddress> resolveRecords(Address address) throws UnknownHostException {
    return List.of(resolver.resolveHost(address.host()));
  }

  /**
   * Rotates {@code records} so that the one that failed most recently is last. A caller's timeout
   * can end a connection at a silent record, and its retry must not start there again.
   */
  List<InetAddress> orderRecords(Address address, List<InetAddress> records) {
    List<InetAddress> ordered = new ArrayList<>(records);
    Collections.rotate(ordered, -1 - ordered.indexOf(lastFailedRecords.get(address)));
    return ordered;
  }

  void recordFailure(Address address, InetAddress record) {
    lastFailedRecords.put(address, record);
  }
}
