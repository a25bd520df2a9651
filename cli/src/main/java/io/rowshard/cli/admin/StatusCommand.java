package io.rowshard.cli.admin;

import static io.rowshard.cli.data.Output.formatBytes;
import static io.rowshard.cli.data.Output.formatMeasurement;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.rowshard.cli.data.Output;
import io.rowshard.cli.node.DurationConverter;
import io.rowshard.client.Admin;
import io.rowshard.client.RowshardException;
import io.rowshard.node.http.ReplicaSummary;
import io.rowshard.node.http.StatusReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowshard status}. */
@Command(
    name = "status",
    description =
        "Shows servers, tables and where the load is. Exits with 3 if the cluster is degraded.")
public final class StatusCommand implements Callable<Integer> {
  private static final int EXIT_DEGRADED = 3;
  private static final int BUSIEST_COUNT = 5;

  @Mixin private AdminOptions options = new AdminOptions();

  @Override
  public Integer call() throws IOException {
    StatusReport report;
    try {
      report = StatusReport.create(options.query(Admin::getClusterStatus));
    } catch (RowshardException e) {
      options.explainFailure(e).printReport(options.output);
      return EXIT_DEGRADED;
    }
    String text =
        Stream.of(
                formatSummary(report),
                formatServers(report),
                String.join("\n", report.replicas().actions()),
                formatSlowestServers(report),
                formatTables(report),
                formatStreams(report),
                formatBusiestRanges(report),
                formatBusiestRows(report),
                formatBusiestClients(report))
            .filter(section -> !section.isEmpty())
            .collect(Collectors.joining("\n\n"));
    options.output.printResult(text, report.toJson());
    return report.problems().isEmpty() ? 0 : EXIT_DEGRADED;
  }

  private static String formatSummary(StatusReport report) {
    ReplicaSummary.Counts replicas = report.replicas().counts();
    return String.format(
        Locale.ROOT,
        """
        cluster       %s: %s
        version       %d%s
        coordinators  %s (active: %s)
        tables        %,d
        ranges        %,d (%,d unavailable, %,d moving)
        replicas      %,d (%,d missing, %,d corrupt, %,d unverified)
        disks         %s free of %s%s
        writes        %,d rows/s""",
        report.clusterId(),
        report.problems().isEmpty()
            ? "healthy"
            : "degraded: " + String.join("; ", report.problems()),
        report.clusterVersion(),
        report.upgradeFinalized()
            ? ""
            : " (the upgrade is not finalized; see 'rowshard upgrade status')",
        Streams.zip(
                report.coordinators().stream(),
                report.coordinatorVersions().stream(),
                (address, version) -> address + " " + version)
            .collect(Collectors.joining(", ")),
        report.activeCoordinator(),
        report.tables().size(),
        report.rangeCount(),
        report.unavailableRangeCount(),
        report.movingRangeCount(),
        replicas.total(),
        replicas.missing(),
        replicas.corrupt(),
        replicas.unverified(),
        formatBytes(report.diskFreeBytes()),
        formatBytes(report.diskTotalBytes()),
        formatFileMoves(report.fileMoves()),
        report.rowsPerSecond());
  }

  private static String formatFileMoves(StatusReport.FileMoves moves) {
    return moves.excessBytes() == 0 && moves.movingFileCount() == 0
        ? ""
        : " (uneven: %s to move, %s moved, %d files moving)"
            .formatted(
                formatBytes(moves.excessBytes()),
                formatBytes(moves.movedBytes()),
                moves.movingFileCount());
  }

  private static String formatServers(StatusReport report) {
    return Output.formatTable(
        List.of(
            "SERVER",
            "STATE",
            "RANGES",
            "ROWS/S",
            "MAX LATENCY",
            "DISK FREE",
            "MISSING",
            "CORRUPT",
            "UNVERIFIED",
            "RUNS TO REPAIR",
            "VERSION",
            "ID",
            "RACK"),
        report.servers().stream()
            .map(
                server ->
                    List.<Object>of(
                        server.address(),
                        server.state(),
                        server.rangeCount(),
                        server.rowsPerSecond(),
                        server.maxWriteLatencyMillis() + " ms",
                        server.diskTotalBytes() == 0 ? "-" : formatBytes(server.diskFreeBytes()),
                        server.replicas().missing(),
                        server.replicas().corrupt(),
                        server.replicas().unverified(),
                        server.repairBacklogRunCount(),
                        server.version(),
                        server.id(),
                        server.rack().isEmpty() ? "-" : server.rack()))
            .toList());
  }

  private static String formatSlowestServers(StatusReport report) {
    return formatSection(
        List.of("SLOWEST SERVER", "WRITE P50", "WRITE P99", "GET P50", "GET P99", "CPU PRESSURE"),
        report.listSlowestServers().stream().limit(BUSIEST_COUNT),
        server ->
            List.of(
                server.address(),
                formatLatency(server.delays().writeP50Millis()),
                formatLatency(server.delays().writeP99Millis()),
                formatLatency(server.delays().readP50Millis()),
                formatLatency(server.delays().readP99Millis()),
                server.delays().cpuPressurePercent() + "%"));
  }

  private static String formatTables(StatusReport report) {
    return formatSection(
        List.of(
            "TABLE",
            "ID",
            "RANGES",
            "ROWS/S",
            "BYTES/S",
            "READS/S",
            "MEAN LATENCY",
            "MAX LATENCY",
            "STORED",
            "MEMTABLES"),
        report.load().tables().stream(),
        table ->
            List.of(
                table.name(),
                table.id(),
                table.rangeCount(),
                formatMeasurement(table.rowsPerSecond()),
                formatBytes(table.bytesPerSecond()),
                formatMeasurement(table.readsPerSecond()),
                formatLatency(table.meanWriteLatencyMillis()),
                formatLatency(table.maxWriteLatencyMillis()),
                formatBytes(table.storedBytes()),
                formatBytes(table.memtableBytes())));
  }

  private static String formatStreams(StatusReport report) {
    return formatSection(
        List.of("STREAM OF", "RETENTION", "RETAINED", "READER LAG"),
        report.load().streams().stream(),
        stream ->
            List.of(
                stream.table(),
                DurationConverter.format(Duration.ofMillis(stream.retentionMillis())),
                formatBytes(stream.retainedBytes()),
                formatLatency((double) stream.readerLagMillis())));
  }

  private static String formatLatency(double latencyMillis) {
    return latencyMillis == 0 ? "-" : formatMeasurement(latencyMillis) + " ms";
  }

  private static String formatBusiestRanges(StatusReport report) {
    return formatSection(
        List.of("BUSIEST RANGE OF", "START KEY", "SERVER", "ROWS/S", "STORED", "ID"),
        report.busiestRanges().stream().limit(BUSIEST_COUNT),
        range ->
            List.of(
                range.table(),
                "".equals(range.startKey()) ? "(first)" : requireNonNull(range.startKey()),
                range.server(),
                range.rowsPerSecond(),
                formatBytes(range.storedBytes()),
                range.id()));
  }

  private static String formatBusiestRows(StatusReport report) {
    return formatSection(
        List.of("BUSIEST ROW OF", "KEY", "ROWS/S"),
        report.load().busiestRows().stream().limit(BUSIEST_COUNT),
        row ->
            List.of(
                row.table(), requireNonNull(row.key()), formatMeasurement(row.rowsPerSecond())));
  }

  private static String formatBusiestClients(StatusReport report) {
    return formatSection(
        List.of("BUSIEST CLIENT", "HOST", "ROWS/S"),
        report.load().busiestClients().stream().limit(BUSIEST_COUNT),
        client -> List.of(client.name(), client.host(), formatMeasurement(client.rowsPerSecond())));
  }

  /** Returns a table of {@code items}, or the empty string if there are none. */
  private static <T> String formatSection(
      List<String> header, Stream<T> items, Function<T, List<Object>> getCells) {
    List<List<Object>> rows = items.map(getCells).toList();
    return rows.isEmpty() ? "" : Output.formatTable(header, rows);
  }
}
