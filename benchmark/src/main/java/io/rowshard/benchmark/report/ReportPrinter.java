package io.rowshard.benchmark.report;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints results as text. */
public final class ReportPrinter {
  private static final int SLOWEST_SERVER_COUNT = 5;

  private final PrintWriter output;

  public ReportPrinter(PrintWriter output) {
    this.output = output;
  }

  public void printReport(Report report) {
    RunResult result = report.result();
    Workload workload = result.workload();
    Summary summary = report.summary();
    output.println();
    printLine(
        "run",
        "%s, %s shape, run ID %d, %d servers, %,d of %,d clients, linger %d ms, %d s measured",
        result.backend(),
        workload.shape(),
        workload.runId(),
        workload.tables().serverCount(),
        result.getClientCount(),
        workload.traffic().clientCount(),
        workload.client().lingerMillis(),
        workload.phases().measuredSeconds());
    printLine(
        "saved",
        "%,.0f rows/s; %,d rows in the whole run",
        summary.rowsPerSecond(),
        summary.savedCount());
    printLine(
        "errors", "%,d writes, %,d reads", summary.writeErrorCount(), summary.readErrorCount());
    result.measurements().getErrorMessages().forEach(message -> printLine("", "%s", message));
    if (summary.unissuedCount() > 0) {
      printLine(
          "not issued", "%,d rows: the generator was behind its schedule", summary.unissuedCount());
    }
    printLine("latency beyond linger", "%s", formatLatency(summary.writeLatency()));
    printLine("longest stall", "%,.0f ms", summary.longestStallMillis());
    printServerWrites(summary.slowestServers());
    printProcessLatencies(result.processP99Millis());
    printLine("get latency", "%s", formatLatency(summary.getLatency()));
    printLine("scan latency", "%s", formatLatency(summary.scanLatency()));
    printLine(
        "requests",
        "%.2f rows per write request; %,.0f bytes sent per saved row; %.2f location requests per client",
        summary.rowsPerRequest(),
        summary.sentBytesPerRow(),
        summary.locationRequestsPerClient());
    printLine(
        "client per row",
        "%.1f us of CPU, %,.0f bytes allocated (generator included)",
        summary.clientCpuMicrosPerRow(),
        summary.clientAllocatedBytesPerRow());
    if (summary.server() != null) {
      printServer(summary.server());
    }
    printGroup("small buffers", summary.smallBuffers());
    result
        .smallBufferMeasurements()
        .getErrorMessages()
        .forEach(message -> printLine("", "%s", message));
    summary.watches().forEach(this::printWatch);
    printVerification(summary.verification());
  }

  public void printVerification(Verification verification) {
    printLine(
        "verified",
        "%,d puts, %,d counters, %,d appends, %,d answers under load; %,d writes of unknown outcome",
        verification.putCount(),
        verification.counterCount(),
        verification.appendCount(),
        verification.readCount(),
        verification.unknownCount());
    printLine(
        "result",
        "%,d wrong answers, %,d incomplete checks",
        verification.wrongCount(),
        verification.incompleteCount());
    verification.messages().forEach(message -> printLine("", "%s", message));
  }

  /** A generator that is short of CPU raises only its own p99. */
  private void printProcessLatencies(List<Double> sortedP99Millis) {
    int count = sortedP99Millis.size();
    if (count > 1) {
      printLine(
          "p99 by generator",
          "half at most %,.0f, 90%% at most %,.0f, highest %,.0f ms (%d processes)",
          sortedP99Millis.get((count - 1) / 2),
          sortedP99Millis.get((count * 9 - 1) / 10),
          sortedP99Millis.get(count - 1),
          count);
    }
  }

  private void printServerWrites(List<Summary.ServerWrites> servers) {
    for (int index = 0; index < Math.min(servers.size(), SLOWEST_SERVER_COUNT); index++) {
      printServerWrites(index == 0 ? "slowest servers" : "", servers.get(index));
    }
    if (servers.size() > SLOWEST_SERVER_COUNT) {
      printServerWrites("median server", servers.get(servers.size() / 2));
    }
  }

  private void printServerWrites(String label, Summary.ServerWrites server) {
    Summary.Group writes = server.writes();
    printLine(
        label,
        "%s: p50 %,.0f, p99 %,.0f, max %,.0f ms; %,d saved, %,d errors",
        server.address(),
        writes.latency().p50Millis(),
        writes.latency().p99Millis(),
        writes.latency().maxMillis(),
        writes.latency().count(),
        writes.errorCount());
  }

  private void printServer(Summary.Server server) {
    if (server.syncsPerSecond() > 0) {
      printLine(
          "syncs",
          "%,.0f log groups/s, %,.0f disk syncs/s; per request on any server at most %.3f and %.3f",
          server.groupsPerSecond(),
          server.syncsPerSecond(),
          server.maxGroupsPerRequest(),
          server.maxSyncsPerRequest());
    }
    printLine(
        "server CPU",
        "%.2f cores in %d processes (%d restarts); final flush %.1f CPU seconds",
        server.cores(),
        server.nodeCount(),
        server.restartCount(),
        server.flushCpuSeconds());
    printLine(
        "rows per CPU second",
        "%,.0f (%,.0f without the final flush)",
        server.rowsPerCpuSecond(),
        server.rowsPerCpuSecondBeforeFlush());
  }

  private void printWatch(Summary.WatchSummary summary) {
    Watch watch = summary.watch();
    Double share = summary.busiestLocationShare();
    printLine(
        "watch",
        "%s, seconds %d-%d: %,.0f bytes sent per saved row; %.2f location requests per client%s",
        watch.formatServers(),
        watch.fromSecond(),
        watch.toSecond(),
        summary.sentBytesPerRow(),
        summary.locationRequestsPerClient(),
        share == null
            ? ""
            : String.format(Locale.ROOT, ", at most %.1f%% on one node", share * 100));
    printGroup("  its ranges", summary.watched());
    printGroup("  other ranges", summary.others());
    printGroup("  small buffers, its", summary.smallBuffersWatched());
    printGroup("  small buffers, other", summary.smallBuffersOthers());
  }

  private void printGroup(String label, Summary.@Nullable Group group) {
    if (group == null) {
      return;
    }
    printLine(
        label,
        "longest stall of puts %,.0f ms, of counters %,.0f ms, slowest get %,.0f ms; p99 %,.1f ms, max %,.0f ms, %,d saved, %,d errors",
        group.longestPutStallMillis(),
        group.longestCounterStallMillis(),
        group.longestGetMillis(),
        group.latency().p99Millis(),
        group.latency().maxMillis(),
        group.latency().count(),
        group.errorCount());
  }

  private static String formatLatency(Summary.Latency latency) {
    return latency.count() == 0
        ? "none"
        : String.format(
            Locale.ROOT,
            "p50 %.2f, p90 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms (%,d samples)",
            latency.p50Millis(),
            latency.p90Millis(),
            latency.p99Millis(),
            latency.p999Millis(),
            latency.maxMillis(),
            latency.count());
  }

  @FormatMethod
  private void printLine(String label, @FormatString String format, Object... arguments) {
    output.printf("%-23s%s%n", label, String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
