package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.proto.LossReport;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard wait-replicated}, {@code declare-lost} and {@code accept-loss}. */
public final class ReplicaCommands {
  private ReplicaCommands() {}

  /** Precedes each step of a rolling restart or disk replacement. */
  @Command(
      name = "wait-replicated",
      description =
          "Waits until every file has three verified replicas, so that one machine can be taken away.")
  public static final class WaitReplicatedCommand implements Runnable {
    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      options.apply(Admin::waitUntilReplicated, "all replicas are verified");
    }
  }

  /** Unblocks the recoveries that wait for a disk that will not return. */
  @Command(
      name = "declare-lost",
      description = {
        "Stops recoveries from waiting for a server's replicas.",
        "Covers the missing and corrupt replicas of a running server, and all replicas of a server that does not respond. Such a server must be stopped, not merely cut off."
      })
  public static final class DeclareLostCommand implements Runnable {
    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The server, as 'rowshard status' lists it.")
    private String server = "";

    @Option(names = "--yes", description = "Confirms. Without it, only shows what may be lost.")
    private boolean isConfirmed;

    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      LossReport report = options.query(admin -> admin.previewReplicaLoss(server));
      if (report.getReplicaCount() == 0) {
        printReport(
            options.output,
            report,
            "no referenced replica on " + server + " is missing, corrupt or unreachable");
      } else if (report.getRangeCount() == 0) {
        printReport(
            options.output,
            report,
            "%d replicas on %s are affected; no range depends on them alone"
                .formatted(report.getReplicaCount(), server));
      } else {
        printReport(
            options.output,
            report,
            "%d replicas on %s are affected; if the other replicas are old or damaged too, saved writes are lost in %s"
                .formatted(report.getReplicaCount(), server, describeRanges(report)));
      }
      checkArgument(
          isConfirmed, "if the disk of %s cannot be brought back, confirm with --yes", server);
      options.apply(
          admin -> admin.declareReplicasLost(server),
          "declared the affected replicas on " + server + " lost");
    }
  }

  /** Brings back ranges whose data is partly gone. */
  @Command(
      name = "accept-loss",
      description = "Opens ranges without the log records and runs of which no replica is left.")
  public static final class AcceptLossCommand implements Runnable {
    @Option(names = "--yes", description = "Confirms. Without it, only shows what is lost.")
    private boolean isConfirmed;

    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      LossReport report = options.query(Admin::findDataLoss);
      if (report.getRangeCount() == 0) {
        printReport(options.output, report, "no data is known to be lost");
        return;
      }
      printReport(
          options.output,
          report,
          "saved writes are lost in "
              + describeRanges(report)
              + "; older values and deleted rows may reappear there");
      checkArgument(
          isConfirmed,
          "the loss becomes permanent, even if a disk returns later; confirm with --yes");
      options.apply(admin -> admin.acceptDataLoss(report), "accepted the loss");
    }
  }

  private static String describeRanges(LossReport report) {
    return "%d ranges of the tables %s"
        .formatted(report.getRangeCount(), String.join(", ", report.getTableNamesList()));
  }

  private static void printReport(Output output, LossReport report, String summary) {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> jsonRanges = new ArrayList<>();
    for (LossReport.AffectedRange range : report.getRangesList()) {
      String startKey = Keys.formatForDisplay(range.getStartKey().toByteArray());
      String endKey = Keys.formatForDisplay(range.getEndKey().toByteArray());
      rows.add(
          List.of(
              range.getTableName(),
              startKey.isEmpty() ? "(first)" : startKey,
              endKey.isEmpty() ? "(last)" : endKey,
              range.getLogAffected() ? "yes" : "no",
              range.getRunCount(),
              range.getRunBytes()));
      jsonRanges.add(
          Output.createObject(
              "table",
              range.getTableName(),
              "start_key",
              startKey,
              "end_key",
              endKey,
              "log_affected",
              range.getLogAffected(),
              "run_count",
              range.getRunCount(),
              "run_bytes",
              range.getRunBytes()));
    }
    List<String> lines = new ArrayList<>(List.of(summary));
    if (!rows.isEmpty()) {
      lines.add(
          Output.formatTable(
              List.of("TABLE", "START KEY", "END KEY", "UNFLUSHED WRITES", "RUNS", "RUN BYTES"),
              rows));
    }
    if (report.getRangeCount() > rows.size()) {
      lines.add("and " + (report.getRangeCount() - rows.size()) + " more ranges");
    }
    output.printResult(
        String.join("\n", lines),
        Output.createObject(
            "summary",
            summary,
            "tables",
            report.getTableNamesList(),
            "range_count",
            report.getRangeCount(),
            "ranges",
            jsonRanges));
  }
}
