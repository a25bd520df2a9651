package io.rowshard.cli.admin;

import com.google.common.collect.Streams;
import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.RowshardException;
import io.rowshard.node.http.ReplicaSummary;
import io.rowshard.node.http.StatusReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowshard status}. */
@Command(
    name = "status",
    description = "Shows servers, ranges and load. Exits with 3 if the cluster is degraded.")
public final class StatusCommand implements Callable<Integer> {
  private static final int EXIT_DEGRADED = 3;
  private static final int MAX_PRINTED_RANGES = 5;
  private static final double BYTES_PER_GIB = 1 << 30;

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
    List<String> sections = new ArrayList<>(List.of(formatSummary(report), formatServers(report)));
    if (!report.replicas().actions().isEmpty()) {
      sections.add(String.join("\n", report.replicas().actions()));
    }
    if (!report.busiestRanges().isEmpty()) {
      sections.add(formatRanges(report));
    }
    options.output.printResult(String.join("\n\n", sections), report.toJson());
    return report.problems().isEmpty() ? 0 : EXIT_DEGRADED;
  }

  private static String formatSummary(StatusReport report) {
    ReplicaSummary.Counts replicas = report.replicas().counts();
    return String.format(
        Locale.ROOT,
        """
        cluster       %s: %s
        coordinators  %s (active: %s)
        tables        %,d
        ranges        %,d (%,d unavailable, %,d moving)
        replicas      %,d (%,d missing, %,d corrupt, %,d unverified)
        writes        %,d rows/s""",
        report.clusterId(),
        report.problems().isEmpty()
            ? "healthy"
            : "degraded: " + String.join("; ", report.problems()),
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
        report.rowsPerSecond());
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
            "VERSION"),
        report.servers().stream()
            .map(
                server ->
                    List.<Object>of(
                        server.address(),
                        server.state(),
                        server.rangeCount(),
                        server.rowsPerSecond(),
                        server.maxWriteLatencyMillis() + " ms",
                        server.diskTotalBytes() == 0
                            ? "-"
                            : String.format(
                                Locale.ROOT, "%.1f GiB", server.diskFreeBytes() / BYTES_PER_GIB),
                        server.replicas().missing(),
                        server.replicas().corrupt(),
                        server.replicas().unverified(),
                        server.repairBacklogRunCount(),
                        server.version()))
            .toList());
  }

  private static String formatRanges(StatusReport report) {
    return Output.formatTable(
        List.of("BUSIEST RANGE OF", "START KEY", "SERVER", "ROWS/S"),
        report.busiestRanges().stream()
            .limit(MAX_PRINTED_RANGES)
            .map(
                range ->
                    List.<Object>of(
                        range.table(), range.startKey(), range.server(), range.rowsPerSecond()))
            .toList());
  }
}
