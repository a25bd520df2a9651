package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.io.Closer;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientResources;
import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.runtime.FutureWaits;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableBuilder;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.util.VersionInfo;
import org.jspecify.annotations.Nullable;

/**
 * An HBase connection to a Rowshard cluster. Select it by setting {@code
 * hbase.client.connection.impl} to this class's name. Thread-safe.
 */
public final class RowshardConnection implements Connection {
  /** Required: {@code host:port,host:port} of any storage servers. */
  public static final String BOOTSTRAP_SERVERS_KEY = "rowshard.bootstrap.servers";

  /** Optional: the directory with {@code ca.crt}, {@code tls.crt} and {@code tls.key}. */
  public static final String TLS_DIRECTORY_KEY = "rowshard.tls.dir";

  /** Optional: the longest wait of a row in a {@link BufferedMutator}, in milliseconds. */
  public static final String LINGER_KEY = "rowshard.mutator.linger.ms";

  /** Not a class literal, because each release of HBase can load only one of the two. */
  private static final String REGISTRY_CLASS_NAME =
      VersionInfo.getVersion().startsWith("2.2.")
          ? "io.rowshard.hbase.RowshardAsyncRegistry"
          : "io.rowshard.hbase.RowshardRegistry";

  private final ConnectionSettings settings;
  private final ClientResources resources;
  private final RowshardClient directClient;
  private final RowshardClient bufferedClient;
  private final ClientSession directSession;
  private final ClientSession bufferedSession;
  private final Schemas schemas;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Set<RowshardBufferedMutator> openMutators = ConcurrentHashMap.newKeySet();
  private volatile boolean aborted;

  /** Called by {@code ConnectionFactory} since HBase 2.6. */
  public RowshardConnection(
      Configuration configuration,
      @Nullable ExecutorService pool,
      @Nullable User user,
      @Nullable Map<String, byte[]> attributes)
      throws IOException {
    // This also protects an application that sets only hbase.client.connection.impl.
    configuration.set(HConstants.CLIENT_CONNECTION_REGISTRY_IMPL_CONF_KEY, REGISTRY_CLASS_NAME);
    settings = ConnectionSettings.from(configuration);
    ClientConfig.Builder config = settings.createClientConfig();
    resources = ClientResources.create(1);
    try {
      config.resources(resources);
      ClientConfig bufferedConfig =
          config.linger(Duration.ofMillis(settings.lingerMillis())).build();
      directClient = RowshardClient.connect(config.linger(Duration.ZERO).build());
      bufferedClient = RowshardClient.connect(bufferedConfig);
    } catch (RowshardException | IllegalArgumentException e) {
      resources.close();
      throw Failures.toIoException(e);
    }
    directSession = new ClientSession(directClient);
    bufferedSession = new ClientSession(bufferedClient);
    schemas = new Schemas(directClient);
  }

  /** Called by {@code ConnectionFactory} before HBase 2.6. */
  public RowshardConnection(
      Configuration configuration, @Nullable ExecutorService pool, @Nullable User user)
      throws IOException {
    this(configuration, pool, user, null);
  }

  @Override
  public Configuration getConfiguration() {
    return settings.configuration();
  }

  @Override
  public TableBuilder getTableBuilder(TableName name, @Nullable ExecutorService pool) {
    return new TableBuilder() {
      private int timeoutMillis;

      @Override
      public TableBuilder setOperationTimeout(int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
        return this;
      }

      @Override
      public TableBuilder setRpcTimeout(int timeoutMillis) {
        return this;
      }

      @Override
      public TableBuilder setReadRpcTimeout(int timeoutMillis) {
        return this;
      }

      @Override
      public TableBuilder setWriteRpcTimeout(int timeoutMillis) {
        return this;
      }

      @Override
      public TableBuilder setRequestAttribute(String key, byte[] value) {
        return this;
      }

      @Override
      public Table build() {
        return PartialImplementation.create(
            Table.class, new RowshardTable(createDirectContext(name).withTimeout(timeoutMillis)));
      }
    };
  }

  @Override
  public BufferedMutator getBufferedMutator(TableName name) {
    return getBufferedMutator(new BufferedMutatorParams(name));
  }

  @Override
  public BufferedMutator getBufferedMutator(BufferedMutatorParams parameters) {
    var mutator =
        new RowshardBufferedMutator(
            parameters,
            createBufferedContext(parameters.getTableName()),
            settings.lingerMillis(),
            openMutators::remove);
    openMutators.add(mutator);
    return mutator;
  }

  @Override
  public Admin getAdmin() {
    return RowshardAdmin.create(this, directClient, schemas, settings.operationTimeoutMillis());
  }

  @Override
  public RegionLocator getRegionLocator(TableName name) {
    return createDirectContext(name).createRegionLocator();
  }

  /** Does nothing, because servers keep the client's range map current. */
  @Override
  public void clearRegionLocationCache() {}

  @Override
  public String getClusterId() {
    return directClient.admin().getClusterStatus().getClusterId();
  }

  /** Also closes the open mutators, so that none of their failures remains unreported. */
  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      closer.register(this::closeClients); // A Closer closes in reverse order.
      for (RowshardBufferedMutator mutator : openMutators) {
        closer.register(mutator::throwIgnoredFailure);
        closer.register(mutator);
      }
    }
  }

  @Override
  public boolean isClosed() {
    return closed.get();
  }

  @Override
  public void abort(String reason, @Nullable Throwable cause) {
    aborted = true;
    closeClients();
  }

  @Override
  public boolean isAborted() {
    return aborted;
  }

  TableContext createDirectContext(TableName name) {
    return createContext(name, directSession);
  }

  TableContext createBufferedContext(TableName name) {
    return createContext(name, bufferedSession);
  }

  private TableContext createContext(TableName name, ClientSession session) {
    return new TableContext(
        name,
        getConfiguration(),
        session,
        schemas,
        /* clientTimeoutMillis= */ settings.operationTimeoutMillis(),
        settings.operationTimeoutMillis(),
        settings.maxCellBytes());
  }

  private void closeClients() {
    if (closed.compareAndSet(false, true)) {
      // A closed client would refuse the asynchronous writes that have not reached it yet.
      FutureWaits.join(
          directSession
              .sequencer()
              .whenWritesFinished()
              .completeOnTimeout(null, settings.operationTimeoutMillis(), MILLISECONDS));
      closeClient(bufferedClient);
      closeClient(directClient);
      resources.close();
    }
  }

  private static void closeClient(RowshardClient client) {
    try {
      client.close();
    } catch (FlushException e) {
      // The table or mutator that made each failed write reports it.
    }
  }
}
