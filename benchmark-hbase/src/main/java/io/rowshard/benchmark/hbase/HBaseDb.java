package io.rowshard.benchmark.hbase;

import static io.rowshard.benchmark.hbase.HBaseBackend.FAMILY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.ycsb.TableLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * A YCSB binding for HBase, because Maven Central has none for 2.x. Like Rowshard's, it gives each
 * thread its own connection and waits for each write. The property {@code hbase.zookeeper.quorum}
 * is the {@code host:port} of ZooKeeper.
 */
public final class HBaseDb extends DB {
  private static final Logger LOGGER = LoggerFactory.getLogger(HBaseDb.class);

  private interface Operation {
    Status run(Table table) throws IOException;
  }

  private @Nullable Connection connection;

  @Override
  public void init() throws DBException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(
        HConstants.ZOOKEEPER_QUORUM,
        getProperties().getProperty(HConstants.ZOOKEEPER_QUORUM, "127.0.0.1:21000"));
    try {
      connection = ConnectionFactory.createConnection(configuration);
      createTableIfAbsent(connection, TableLayout.from(getProperties()));
    } catch (IOException e) {
      throw new DBException(e);
    }
  }

  @Override
  public void cleanup() throws DBException {
    try {
      requireNonNull(connection).close();
    } catch (IOException e) {
      throw new DBException(e);
    }
  }

  @Override
  public Status read(
      String name, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    Get get = new Get(Bytes.toBytes(key));
    requireNonNullElse(fields, Set.<String>of())
        .forEach(field -> get.addColumn(FAMILY, Bytes.toBytes(field)));
    return executeOperation(
        name,
        table -> {
          Result row = table.get(get);
          copyFields(row, result);
          return row.isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB's signature.
  public Status scan(
      String name,
      String startKey,
      int rowLimit,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    Scan scan =
        new Scan()
            .withStartRow(Bytes.toBytes(startKey))
            .setLimit(rowLimit)
            .setReadType(Scan.ReadType.PREAD);
    requireNonNullElse(fields, Set.<String>of())
        .forEach(field -> scan.addColumn(FAMILY, Bytes.toBytes(field)));
    return executeOperation(
        name,
        table -> {
          try (ResultScanner scanner = table.getScanner(scan)) {
            for (Result row = scanner.next(); row != null; row = scanner.next()) {
              HashMap<String, ByteIterator> values = new HashMap<>();
              copyFields(row, values);
              result.add(values);
            }
          }
          return Status.OK;
        });
  }

  @Override
  public Status insert(String name, String key, Map<String, ByteIterator> values) {
    Put put = new Put(Bytes.toBytes(key));
    values.forEach((field, value) -> put.addColumn(FAMILY, Bytes.toBytes(field), value.toArray()));
    return executeOperation(
        name,
        table -> {
          table.put(put);
          return Status.OK;
        });
  }

  @Override
  public Status update(String name, String key, Map<String, ByteIterator> values) {
    return insert(name, key, values);
  }

  @Override
  public Status delete(String name, String key) {
    return executeOperation(
        name,
        table -> {
          table.delete(new Delete(Bytes.toBytes(key)));
          return Status.OK;
        });
  }

  private Status executeOperation(String name, Operation operation) {
    try (Table table = requireNonNull(connection).getTable(TableName.valueOf(name))) {
      return operation.run(table);
    } catch (IOException e) {
      LOGGER.error("operation failed: {}", e.getMessage());
      return Status.ERROR;
    }
  }

  /** Synchronized, because HBase reports that a table exists before its regions are open. */
  private static synchronized void createTableIfAbsent(Connection connection, TableLayout layout)
      throws IOException {
    try (Admin admin = connection.getAdmin()) {
      TableName name = TableName.valueOf(layout.name());
      if (!admin.tableExists(name)) {
        admin.createTable(
            HBaseBackend.describeTable(name, Duration.ZERO),
            layout.getSplitKeys().toArray(byte[][]::new));
      }
    }
  }

  private static void copyFields(Result row, Map<String, ByteIterator> result) {
    for (Cell cell : row.isEmpty() ? new Cell[0] : row.rawCells()) {
      result.put(
          Bytes.toString(CellUtil.cloneQualifier(cell)),
          new ByteArrayByteIterator(CellUtil.cloneValue(cell)));
    }
  }
}
