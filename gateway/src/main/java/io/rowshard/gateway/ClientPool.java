package io.rowshard.gateway;

import com.google.common.collect.Iterables;
import io.grpc.Status;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientResources;
import io.rowshard.client.FlushException;
import io.rowshard.client.MicrometerClientMetrics;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.runtime.PeerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client for each caller's name, whose connections impersonate that caller, so that the servers
 * enforce its grants. Admins, nodes and callers without TLS share one client. Thread-safe.
 */
final class ClientPool {
  private static final Logger LOG = LoggerFactory.getLogger(ClientPool.class);
  private static final String UNRESTRICTED = "";
  private static final String CALLER_TAG = "caller";

  /** One use of a client. */
  record Lease(RowshardClient client, Runnable releaser) {}

  private static final class Entry {
    final RowshardClient client;
    int leaseCount;
    boolean wasLeased;

    Entry(RowshardClient client) {
      this.client = client;
    }
  }

  private final Supplier<ClientConfig.Builder> clientConfig;
  private final MeterRegistry registry;
  private final ClientResources resources =
      ClientResources.create(Math.min(4, Runtime.getRuntime().availableProcessors()));

  /** Guarded by this, as are the entries. */
  private final Map<String, Entry> entries = new HashMap<>();

  ClientPool(Supplier<ClientConfig.Builder> clientConfig, MeterRegistry registry) {
    this.clientConfig = clientConfig;
    this.registry = registry;
    Gauge.builder("rowshard.gateway.clients", this, ClientPool::getClientCount)
        .description("Cluster clients, one for each recent caller's name")
        .register(registry);
  }

  synchronized Lease acquireClient(PeerIdentity caller) {
    String name = caller.role().includes(PeerIdentity.Role.ADMIN) ? UNRESTRICTED : caller.name();
    // An empty name in a certificate must not select the unrestricted client.
    if (name.isEmpty() && !caller.role().includes(PeerIdentity.Role.ADMIN)) {
      throw new IllegalArgumentException("the caller's certificate has an empty name");
    }
    Entry entry = entries.computeIfAbsent(name, this::createEntry);
    entry.leaseCount++;
    return new Lease(entry.client, () -> releaseEntry(entry));
  }

  private Entry createEntry(String name) {
    ClientConfig.Builder config = clientConfig.get().resources(resources);
    if (!name.equals(UNRESTRICTED)) {
      config.impersonateClient(name);
    }
    RowshardClient client;
    try {
      client = RowshardClient.connect(config.build());
    } catch (RowshardException e) {
      // The cause is not the caller's: the TLS files may be partly replaced.
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
    new MicrometerClientMetrics(client.getMetrics(), Tags.of(CALLER_TAG, name)).bindTo(registry);
    return new Entry(client);
  }

  private synchronized void releaseEntry(Entry entry) {
    entry.leaseCount--;
    entry.wasLeased = true;
  }

  private synchronized int getClientCount() {
    return entries.size();
  }

  /** Closes the clients that have had no lease since the previous call. */
  void closeIdleClients() {
    for (RowshardClient client : removeIdleClients()) {
      try {
        client.close(Duration.ZERO);
      } catch (FlushException e) {
        LOG.debug("Writes of closed calls failed: failure_count={}", e.getFailureCount());
      }
    }
  }

  private synchronized List<RowshardClient> removeIdleClients() {
    List<RowshardClient> idleClients = new ArrayList<>();
    for (Map.Entry<String, Entry> named : Map.copyOf(entries).entrySet()) {
      String name = named.getKey();
      Entry entry = named.getValue();
      if (entry.leaseCount == 0 && !entry.wasLeased) {
        entries.remove(name);
        idleClients.add(entry.client);
        for (Meter meter : Iterables.filter(registry.getMeters(), m -> hasCaller(m, name))) {
          registry.remove(meter);
        }
      }
      entry.wasLeased = false;
    }
    return idleClients;
  }

  private static boolean hasCaller(Meter meter, String name) {
    return name.equals(meter.getId().getTag(CALLER_TAG));
  }
}
