package io.rowshard.benchmark.backend;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.Admin;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientResources;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.NodeMetrics;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Runs the benchmark against Rowshard through its public client. Clients share only I/O threads.
 */
public final class RowshardBackend implements Backend {
  /** Creating or flushing tens of thousands of ranges can outlast the default timeout. */
  private static final ClientSettings ADMIN_SETTINGS = new ClientSettings(0, 300, 32 << 20);

  private final Supplier<ClientConfig.Builder> configs;
  private final ClientResources resources;
  private final Queue<RowshardClient> clients = new ConcurrentLinkedQueue<>();
  private final RowshardClient adminClient;
  private final Admin admin;

  /** Each builder from {@code configs} names the cluster and the credentials. */
  public RowshardBackend(Supplier<ClientConfig.Builder> configs, int ioThreadCount) {
    this.configs = configs;
    resources = ClientResources.create(ioThreadCount);
    try {
      adminClient = openClient(ADMIN_SETTINGS);
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
    admin = adminClient.admin();
  }

  @Override
  public String getName() {
    return "Rowshard";
  }

  @Override
  public int getServerCount() {
    return admin.getClusterStatus().getServersCount();
  }

  @Override
  public void createTableIfAbsent(String table, List<byte[]> splitKeys, Duration timeToLive) {
    try {
      admin.createTable(table, splitKeys, TableOptions.DEFAULT.withTimeToLive(timeToLive));
    } catch (RowshardException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
    }
  }

  @Override
  public List<RangeOwner> listRanges(String table) {
    return admin.listRanges(table).stream()
        .map(range -> new RangeOwner(range.startKey(), range.serverAddress()))
        .toList();
  }

  @Override
  public void flushTable(String table) {
    admin.flushTable(table);
  }

  @Override
  public List<NodeSample> sampleNodes() {
    return admin.getNodeMetrics().stream().map(RowshardBackend::toSample).toList();
  }

  @Override
  public BackendClient connect(ClientSettings settings) {
    RowshardClient client = openClient(settings);
    clients.add(client);
    return new RowshardBackendClient(client);
  }

  @Override
  public RequestCounts getRequestCounts() {
    long writeCount = 0;
    long sentBytes = 0;
    long locationCount = 0;
    for (RowshardClient client : clients) {
      writeCount += client.getMetrics().getWriteRequestCount();
      writeCount += client.getMetrics().getCreditRequestCount();
      sentBytes += client.getMetrics().getSentBytes();
      locationCount += client.getMetrics().getLocationRequestCount();
    }
    return new RequestCounts(writeCount, sentBytes, locationCount);
  }

  @Override
  public void close() {
    for (RowshardClient client : clients) {
      try {
        client.close(Duration.ZERO);
      } catch (FlushException e) {
        // Each failed write was already recorded through its own future.
      }
    }
    adminClient.close();
    resources.close();
  }

  private RowshardClient openClient(ClientSettings settings) {
    return RowshardClient.connect(
        configs
            .get()
            .linger(Duration.ofMillis(settings.lingerMillis()))
            .deliveryTimeout(Duration.ofSeconds(settings.deliveryTimeoutSeconds()))
            .bufferBytes(settings.bufferBytes())
            .overflowPolicy(settings.overflowPolicy())
            .resources(resources)
            .build());
  }

  private static NodeSample toSample(NodeMetrics node) {
    Double cpuSeconds = node.values().get("process.cpu.seconds");
    checkState(cpuSeconds != null, "node=%s does not report process.cpu.seconds", node.address());
    return new NodeSample(
        node.role() + " " + node.address(),
        node.incarnation(),
        new NodeCounters(
            Math.round(cpuSeconds * 1e3),
            getCounter(node, "rowshard.server.log.groups"),
            getCounter(node, "rowshard.segment.syncs"),
            getCounter(node, "rowshard.server.write.requests"),
            getCounter(node, "rowshard.server.map.requests")));
  }

  private static long getCounter(NodeMetrics node, String name) {
    return node.values().getOrDefault(name, 0.0).longValue();
  }
}
