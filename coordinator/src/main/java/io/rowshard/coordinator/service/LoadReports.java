package io.rowshard.coordinator.service;

import com.google.common.collect.Comparators;
import io.rowshard.protocol.proto.ClientLoad;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.RowLoad;
import io.rowshard.protocol.proto.TableLoad;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Combines the servers' load reports into the cluster's. */
final class LoadReports {
  private static final int BUSIEST_COUNT = 10;

  private LoadReports() {}

  static LoadReport sumReports(List<LoadReport> reports) {
    Map<Integer, TableLoad.Builder> tables = new LinkedHashMap<>();
    Map<List<String>, ClientLoad> clients = new LinkedHashMap<>();
    for (LoadReport report : reports) {
      for (TableLoad table : report.getTablesList()) {
        addTableLoad(
            tables.computeIfAbsent(table.getTableId(), id -> TableLoad.newBuilder().setTableId(id)),
            table);
      }
      for (ClientLoad client : report.getBusiestClientsList()) {
        clients.merge(
            List.of(client.getName(), client.getHost()), client, LoadReports::sumClientLoads);
      }
    }
    // A row has one server, so its rate needs no sum.
    Stream<RowLoad> rows = reports.stream().flatMap(report -> report.getBusiestRowsList().stream());
    return LoadReport.newBuilder()
        .addAllTables(tables.values().stream().map(TableLoad.Builder::build).toList())
        .addAllBusiestRows(selectBusiest(rows, RowLoad::getRowsPerSecond))
        .addAllBusiestClients(
            selectBusiest(clients.values().stream(), ClientLoad::getRowsPerSecond))
        .build();
  }

  private static void addTableLoad(TableLoad.Builder sum, TableLoad load) {
    sum.setRowsPerSecond(sum.getRowsPerSecond() + load.getRowsPerSecond())
        .setBytesPerSecond(sum.getBytesPerSecond() + load.getBytesPerSecond())
        .setReadsPerSecond(sum.getReadsPerSecond() + load.getReadsPerSecond())
        .setWriteRequestCount(sum.getWriteRequestCount() + load.getWriteRequestCount())
        .setTotalWriteLatencyNanos(
            sum.getTotalWriteLatencyNanos() + load.getTotalWriteLatencyNanos())
        .setMaxWriteLatencyNanos(
            Math.max(sum.getMaxWriteLatencyNanos(), load.getMaxWriteLatencyNanos()))
        .setRetainedChangeBytes(sum.getRetainedChangeBytes() + load.getRetainedChangeBytes())
        .setReaderLagMillis(Math.max(sum.getReaderLagMillis(), load.getReaderLagMillis()))
        .setMemtableBytes(sum.getMemtableBytes() + load.getMemtableBytes());
  }

  private static ClientLoad sumClientLoads(ClientLoad left, ClientLoad right) {
    return left.toBuilder()
        .setRowsPerSecond(left.getRowsPerSecond() + right.getRowsPerSecond())
        .build();
  }

  private static <T> List<T> selectBusiest(Stream<T> loads, ToDoubleFunction<T> getRate) {
    return loads.collect(Comparators.greatest(BUSIEST_COUNT, Comparator.comparingDouble(getRate)));
  }
}
