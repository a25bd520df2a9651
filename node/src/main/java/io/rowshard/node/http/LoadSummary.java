package io.rowshard.node.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.RowLoad;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableLoad;
import io.rowshard.protocol.proto.TableSize;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The load of the servers' last windows, by table, row and client. */
public record LoadSummary(
    List<Table> tables,
    List<ChangeStream> streams,
    List<Row> busiestRows,
    List<Client> busiestClients) {
  /** One table. The latencies are 0 if it took no write. */
  public record Table(
      int id,
      String name,
      int rangeCount,
      double rowsPerSecond,
      long bytesPerSecond,
      double readsPerSecond,
      double meanWriteLatencyMillis,
      double maxWriteLatencyMillis,
      long storedBytes,
      long memtableBytes) {}

  /** One table's change stream. The lag is 0 if no change was delivered. */
  public record ChangeStream(
      String table, long retentionMillis, long retainedBytes, long readerLagMillis) {}

  /** One row. Its key is null if the reader may not see keys, and ends in "..." if it is long. */
  public record Row(String table, @Nullable String key, double rowsPerSecond) {}

  /** All clients on one host with one certificate name. */
  public record Client(String name, String host, double rowsPerSecond) {}

  /** Covers only the tables in {@code tableNames}. */
  static LoadSummary create(
      ClusterStatus status, Map<Integer, String> tableNames, boolean includesKeys) {
    LoadReport report = status.getLoad();
    Map<Integer, TableLoad> loads = Maps.uniqueIndex(report.getTablesList(), TableLoad::getTableId);
    return new LoadSummary(
        tableNames.keySet().stream()
            .map(
                id ->
                    convertTable(
                        id,
                        requireNonNull(tableNames.get(id)),
                        status.getTableSizesOrDefault(id, TableSize.getDefaultInstance()),
                        loads.getOrDefault(id, TableLoad.getDefaultInstance())))
            .sorted(Comparator.comparing(Table::name))
            .toList(),
        status.getTablesList().stream()
            .filter(table -> table.hasChangeStream() && tableNames.containsKey(table.getTableId()))
            .map(
                table ->
                    convertStream(
                        table,
                        loads.getOrDefault(table.getTableId(), TableLoad.getDefaultInstance())))
            .toList(),
        report.getBusiestRowsList().stream()
            .filter(row -> tableNames.containsKey(row.getTableId()))
            .map(
                row ->
                    new Row(
                        requireNonNull(tableNames.get(row.getTableId())),
                        includesKeys ? formatKey(row) : null,
                        roundToTenths(row.getRowsPerSecond())))
            .toList(),
        report.getBusiestClientsList().stream()
            .map(
                client ->
                    new Client(
                        client.getName(),
                        client.getHost(),
                        roundToTenths(client.getRowsPerSecond())))
            .toList());
  }

  private static Table convertTable(int id, String name, TableSize size, TableLoad load) {
    return new Table(
        id,
        name,
        size.getRangeCount(),
        roundToTenths(load.getRowsPerSecond()),
        Math.round((double) load.getBytesPerSecond()),
        roundToTenths(load.getReadsPerSecond()),
        roundToTenths(
            load.getTotalWriteLatencyNanos() / 1e6 / Math.max(1, load.getWriteRequestCount())),
        roundToTenths(load.getMaxWriteLatencyNanos() / 1e6),
        size.getStoredBytes(),
        load.getMemtableBytes());
  }

  private static ChangeStream convertStream(TableInfo table, TableLoad load) {
    return new ChangeStream(
        table.getName(),
        table.getChangeStream().getRetentionMillis(),
        load.getRetainedChangeBytes(),
        load.getReaderLagMillis());
  }

  private static String formatKey(RowLoad row) {
    return Keys.formatForDisplay(row.getKeyPrefix().toByteArray())
        + (row.getKeyLength() > row.getKeyPrefix().size() ? "..." : "");
  }

  private static double roundToTenths(double value) {
    return Math.round(value * 10) / 10.0;
  }
}
