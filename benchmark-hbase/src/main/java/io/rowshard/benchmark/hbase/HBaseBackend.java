package io.rowshard.benchmark.hbase;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.backend.NodeCounters;
import io.rowshard.benchmark.backend.RequestCounts;
import io.rowshard.benchmark.workload.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncAdmin;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Runs the benchmark against HBase 2.x through its asynchronous client.
 *
 * <p>Each HBase connection has three threads and its own copy of every region location, so several
 * clients share one. That lowers the servers' socket count, which favours HBase.
 */
final class HBaseBackend implements Backend {
  static final byte[] FAMILY = {'f'};

  /** HBase's default of 100 ms, multiplied by its backoff table, would lengthen each failover. */
  private static final int RETRY_PAUSE_MILLIS = 20;

  private static final int ADMIN_TIMEOUT_SECONDS = 600;

  private final String zooKeeperAddress;
  private final @Nullable Path peerDirectory;
  private final int clientsPerConnection;
  private final Queue<AsyncConnection> connections = new ConcurrentLinkedQueue<>();
  private final Map<ClientSettings, AtomicInteger> clientCounts = new ConcurrentHashMap<>();
  private final Map<ConnectionKey, Supplier<SharedConnection>> sharedConnections =
      new ConcurrentHashMap<>();
  private final Map<String, NavigableMap<byte[], String>> serversByTable =
      new ConcurrentHashMap<>();
  private final ScheduledExecutorService lingerTimer = Threads.createScheduler("linger");
  private final LongAdder writeRequestCount = new LongAdder();
  private final AsyncConnection adminConnection;
  private final AsyncAdmin admin;

  private record ConnectionKey(ClientSettings settings, int index) {}

  HBaseBackend(String zooKeeperAddress, @Nullable Path peerDirectory, int clientsPerConnection) {
    this.zooKeeperAddress = zooKeeperAddress;
    this.peerDirectory = peerDirectory;
    this.clientsPerConnection = clientsPerConnection;
    adminConnection = openConnection(ADMIN_TIMEOUT_SECONDS);
    admin = adminConnection.getAdmin();
  }

  static TableDescriptor describeTable(TableName name, Duration timeToLive) {
    return TableDescriptorBuilder.newBuilder(name)
        .setDurability(Durability.FSYNC_WAL)
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                .setCompressionType(Compression.Algorithm.SNAPPY)
                .setTimeToLive(
                    timeToLive.isZero() ? HConstants.FOREVER : (int) timeToLive.toSeconds())
                .build())
        .build();
  }

  @Override
  public String getName() {
    return "HBase";
  }

  @Override
  public boolean supportsIdempotencyKeys() {
    return false;
  }

  @Override
  public int getServerCount() {
    return admin.getRegionServers().join().size();
  }

  @Override
  public void createTableIfAbsent(String table, List<byte[]> splitKeys, Duration timeToLive) {
    TableName name = TableName.valueOf(table);
    if (admin.tableExists(name).join()) {
      return;
    }
    TableDescriptor descriptor = describeTable(name, timeToLive);
    (splitKeys.isEmpty()
            ? admin.createTable(descriptor)
            : admin.createTable(descriptor, splitKeys.toArray(byte[][]::new)))
        .join();
  }

  @Override
  public List<RangeOwner> listRanges(String table) {
    return adminConnection
        .getRegionLocator(TableName.valueOf(table))
        .getAllRegionLocations()
        .join()
        .stream()
        .map(
            location ->
                new RangeOwner(
                    location.getRegion().getStartKey(),
                    location.getServerName() == null ? null : location.getHostnamePort()))
        .toList();
  }

  @Override
  public void flushTable(String table) {
    TableName name = TableName.valueOf(table);
    admin.flush(name).join();
    while (admin.getCompactionState(name).join() != CompactionState.NONE) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
  }

  /** Only CPU time is sampled: reading other counters through JMX would add to it. */
  @Override
  public List<NodeSample> sampleNodes() {
    if (peerDirectory == null) {
      return List.of();
    }
    List<NodeSample> samples = new ArrayList<>();
    try (Stream<Path> files = Files.list(peerDirectory.resolve("pids"))) {
      for (Path file : files.toList()) {
        long pid = Long.parseLong(Files.readString(file).trim());
        // The pid of a process that has ended may have been reused.
        String marker = "/" + file.getFileName() + " -Dpeer.index=";
        ProcessHandle.of(pid)
            .filter(process -> process.info().commandLine().orElse("").contains(marker))
            .flatMap(process -> process.info().totalCpuDuration())
            .ifPresent(
                cpu ->
                    samples.add(
                        new NodeSample(
                            file.getFileName().toString(),
                            pid,
                            new NodeCounters(cpu.toMillis(), 0, 0, 0, 0))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return samples;
  }

  @Override
  public BackendClient connect(ClientSettings settings) {
    int clientIndex =
        clientCounts.computeIfAbsent(settings, unused -> new AtomicInteger()).getAndIncrement();
    SharedConnection connection =
        sharedConnections
            .computeIfAbsent(
                new ConnectionKey(settings, clientIndex / clientsPerConnection),
                unused ->
                    Suppliers.memoize(
                        () ->
                            new SharedConnection(
                                openConnection(settings.deliveryTimeoutSeconds()))))
            .get();
    return new HBaseBackendClient(
        connection,
        new WriteBuffer(settings, lingerTimer, writeRequestCount),
        this::findInitialServer);
  }

  /** Counts first attempts of write requests. The HBase client does not expose the others. */
  @Override
  public RequestCounts getRequestCounts() {
    return new RequestCounts(writeRequestCount.sum(), 0, 0);
  }

  @Override
  public void close() {
    lingerTimer.shutdownNow();
    try {
      for (AsyncConnection connection : connections) {
        connection.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Selects a row's buffer only; the HBase client routes the request. */
  private String findInitialServer(String table, byte[] key) {
    return serversByTable.computeIfAbsent(table, this::loadServers).floorEntry(key).getValue();
  }

  private NavigableMap<byte[], String> loadServers(String table) {
    NavigableMap<byte[], String> servers = new TreeMap<>(Arrays::compareUnsigned);
    listRanges(table)
        .forEach(range -> servers.put(range.startKey(), String.valueOf(range.serverAddress())));
    return servers;
  }

  private AsyncConnection openConnection(int timeoutSeconds) {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.ZOOKEEPER_QUORUM, zooKeeperAddress);
    configuration.setLong(HConstants.HBASE_CLIENT_PAUSE, RETRY_PAUSE_MILLIS);
    configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 1_000);
    configuration.setLong(
        HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, SECONDS.toMillis(timeoutSeconds));
    AsyncConnection connection = ConnectionFactory.createAsyncConnection(configuration).join();
    connections.add(connection);
    return connection;
  }
}
