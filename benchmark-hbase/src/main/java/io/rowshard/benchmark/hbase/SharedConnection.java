package io.rowshard.benchmark.hbase;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;

/** An HBase connection and its tables, whose locations are loaded once. Thread-safe. */
final class SharedConnection {
  private final AsyncConnection connection;
  private final Map<String, AsyncTable<?>> tables = new ConcurrentHashMap<>();

  SharedConnection(AsyncConnection connection) {
    this.connection = connection;
  }

  AsyncTable<?> getTable(String table) {
    AsyncTable<?> cached = tables.get(table);
    return cached != null ? cached : tables.computeIfAbsent(table, this::openTable);
  }

  private AsyncTable<?> openTable(String table) {
    TableName name = TableName.valueOf(table);
    connection.getRegionLocator(name).getAllRegionLocations().join(); // Fills the location cache.
    return connection.getTable(name);
  }
}
