package io.rowshard.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * The YCSB binding. YCSB creates one instance for each thread, and each has its own client. A write
 * returns when it is saved. The table is created if it does not exist.
 */
public final class RowshardDb extends DB {
  /** {@code host:port,host:port} of any storage servers. */
  public static final String BOOTSTRAP_SERVERS_PROPERTY = "rowshard.bootstrap.servers";

  /** Optional: the directory with {@code ca.crt}, {@code tls.crt} and {@code tls.key}. */
  public static final String TLS_DIRECTORY_PROPERTY = "rowshard.tls.dir";

  private static final Logger LOGGER = LoggerFactory.getLogger(RowshardDb.class);

  private @Nullable RowshardClient client;

  @Override
  public void init() throws DBException {
    Properties properties = getProperties();
    ClientConfig.Builder config =
        ClientConfig.builder()
            .bootstrapServers(properties.getProperty(BOOTSTRAP_SERVERS_PROPERTY, "127.0.0.1:7400"))
            .linger(Duration.ZERO);
    try {
      if (properties.containsKey(TLS_DIRECTORY_PROPERTY)) {
        config.tls(
            TlsSettings.fromDirectory(Path.of(properties.getProperty(TLS_DIRECTORY_PROPERTY))));
      }
      client = RowshardClient.connect(config.build());
      createTableIfAbsent(TableLayout.from(properties));
    } catch (RowshardException | IllegalArgumentException e) {
      cleanup();
      throw new DBException(e.getMessage(), e);
    }
  }

  @Override
  public void cleanup() {
    try {
      if (client != null) {
        client.close();
      }
    } catch (FlushException e) {
      // Each failed write has already returned its status.
    }
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    try {
      Optional<Row> row = getClient().get(table, key.getBytes(UTF_8));
      row.ifPresent(cells -> copyFields(cells, fields, result));
      return row.isPresent() ? Status.OK : Status.NOT_FOUND;
    } catch (RowshardException e) {
      return reportFailure(e);
    }
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB's signature.
  public Status scan(
      String table,
      String startKey,
      int rowLimit,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    try (RowScanner scanner =
        getClient().scan(table, startKey.getBytes(UTF_8), new byte[0], rowLimit)) {
      for (Row row : scanner) {
        HashMap<String, ByteIterator> values = new HashMap<>();
        copyFields(row, fields, values);
        result.add(values);
      }
      return Status.OK;
    } catch (RowshardException e) {
      return reportFailure(e);
    }
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    Put put = new Put(table, key.getBytes(UTF_8));
    values.forEach((field, value) -> put.add(field, value.toArray()));
    return writeMutation(put);
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return insert(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    return writeMutation(new Delete(table, key.getBytes(UTF_8)));
  }

  private RowshardClient getClient() {
    return requireNonNull(client, "init was not called");
  }

  private void createTableIfAbsent(TableLayout layout) {
    try {
      // An identity without admin rights may use a table that exists.
      if (getClient().admin().listTables().stream()
          .noneMatch(table -> table.name().equals(layout.name()))) {
        getClient().admin().createTable(layout.name(), layout.getSplitKeys());
      }
    } catch (RowshardException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
    }
  }

  private Status writeMutation(Mutation mutation) {
    try {
      getClient().write(mutation).join();
      return Status.OK;
    } catch (CompletionException e) {
      return reportFailure(requireNonNullElse(e.getCause(), e));
    }
  }

  private static void copyFields(
      Row row, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    for (byte[] column : row.getColumns()) {
      String field = new String(column, UTF_8);
      if (fields == null || fields.contains(field)) {
        result.put(field, new ByteArrayByteIterator(row.getValue(column)));
      }
    }
  }

  private static Status reportFailure(Throwable failure) {
    LOGGER.warn("operation failed: {}", failure.getMessage());
    return Status.ERROR;
  }
}
