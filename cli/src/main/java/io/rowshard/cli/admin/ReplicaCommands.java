package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Admin;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableDescription;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that wait for replicas, give them up, and accept and list losses of data. */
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
        "Stops recoveries from waiting for the replicas of servers.",
        "Covers the missing and corrupt replicas of a running server, and all replicas of a server that does not respond."
      })
  public static final class DeclareLostCommand implements Callable<Integer> {
    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The servers, as 'rowshard status' lists them.")
    private List<String> addresses = new ArrayList<>();

    @Option(names = "--rack", paramLabel = "RACK", description = "Adds every server of this rack.")
    private List<String> racks = new ArrayList<>();

    @Option(names = "--yes", description = "Confirms. Without it, only shows what may be lost.")
    private boolean isConfirmed;

    @Option(
        names = "--machines-are-stopped",
        description =
            "Asserts that the silent servers are stopped, not merely cut off. Needed if they may be a majority.")
    private boolean areMachinesStopped;

    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public Integer call() throws IOException {
      checkArgument(
          !addresses.isEmpty() || !racks.isEmpty(), "name at least one HOST:PORT, or a --rack");
      try {
        options.query(Admin::getClusterStatus);
      } catch (RowshardException e) {
        unblockElection(options.explainFailure(e));
      }
      String[] servers =
          Stream.concat(addresses.stream(), racks.stream().flatMap(this::findServers))
              .distinct()
              .toArray(String[]::new);
      String names = String.join(", ", servers);
      LossReport report = options.query(admin -> admin.previewReplicaLoss(servers));
      LossReports.printReport(options.output, report, describeRisk(report, names));
      checkStoppedMachines(report.getNeedsStoppedMachines());
      checkArgument(
          isConfirmed, "if the disks of %s cannot be brought back, confirm with --yes", names);
      options.apply(
          areMachinesStopped
              ? admin -> admin.declareStoppedMachinesLost(servers)
              : admin -> admin.declareReplicasLost(servers),
          "declared the affected replicas on " + names + " lost");
      return ExitCode.OK;
    }

    private void checkStoppedMachines(boolean mayBeMajority) {
      checkArgument(
          areMachinesStopped || !mayBeMajority,
          "the silent servers may be a majority; if they are only cut off, they go on acknowledging writes, which are lost; stop their machines, and confirm with --machines-are-stopped --yes");
    }

    /** Restarted coordinators wait for every live server, unless all coordinators run. */
    private void unblockElection(QuorumReport quorum) throws IOException {
      List<String> blockingServers = quorum.listBlockingServers();
      Set<String> lostServers = new TreeSet<>(addresses);
      lostServers.addAll(quorum.listServersInRacks(racks));
      if (blockingServers.isEmpty() || !lostServers.containsAll(blockingServers)) {
        quorum.printReport(options.output);
        throw new IOException(
            "the coordinators would still %s without %s"
                .formatted(
                    quorum.awaitsWitness() ? "admit no server" : "have no quorum", lostServers));
      }
      options
          .output
          .getErrorWriter()
          .printf(
              quorum.awaitsWitness()
                  ? "the joining servers wait for one of %s to witness them%nif the disk of a coordinator is later rolled back while another is down, their writes may be lost undetected%n"
                  : "the coordinators wait for %s to confirm that their metadata is current%nif the disk of a running coordinator is old, the latest changes of the metadata, and writes that depend on them, may be lost undetected%n",
              String.join(", ", blockingServers));
      checkStoppedMachines(quorum.awaitsWitness());
      checkArgument(
          isConfirmed,
          "if neither those servers nor the missing coordinator can be brought back, confirm with --yes");
      options.excludeFromElection(
          ElectionRequest.newBuilder()
              .addAllLostServers(blockingServers)
              .setMachinesAreStopped(areMachinesStopped)
              .build(),
          report ->
              checkStoppedMachines(
                  report.awaitsWitness()
                      && blockingServers.containsAll(report.listBlockingServers())));
    }

    private Stream<String> findServers(String rack) {
      List<String> servers =
          options.query(Admin::getClusterStatus).getServersList().stream()
              .map(ServerStatus::getServer)
              .filter(server -> server.getRack().equals(rack))
              .map(ServerInfo::getClientAddress)
              .toList();
      checkArgument(!servers.isEmpty(), "the cluster has no server in rack '%s'", rack);
      return servers.stream();
    }

    private static String describeRisk(LossReport report, String servers) {
      if (report.getReplicaCount() == 0) {
        return "no referenced replica on " + servers + " is missing, corrupt or unreachable";
      }
      String replicas =
          "%d replicas on %s are affected".formatted(report.getReplicaCount(), servers);
      if (report.getRangeCount() == 0) {
        return replicas + "; no range depends on them alone";
      }
      return "%s, and %s have no verified copy of them\nif the other replicas are old or damaged too, %s"
          .formatted(replicas, LossReports.describeRanges(report), describeBound(report));
    }

    private static String describeBound(LossReport report) {
      if (!report.hasWindow()) {
        return "the ranges stay unavailable until 'rowshard accept-loss'";
      }
      return report.getWindow().getStartMillis() == 0
          ? "any unflushed write may be lost undetected; the metadata records no bound"
          : "the writes saved %s may be lost undetected; the loss of an earlier write keeps its range unavailable"
              .formatted(LossReports.describeWindow(report.getWindow()));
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
      String pendingNote = describePendingRecoveries();
      if (report.getRangeCount() == 0) {
        LossReports.printReport(
            options.output,
            report,
            "no data is known to be lost"
                + pendingNote
                + "\nthis omits writes that an earlier 'declare-lost' showed as possibly lost undetected; see 'rowshard list-losses'");
        return;
      }
      LossReports.printReport(
          options.output,
          report,
          describeLoss(report)
              + pendingNote
              + describeUndecidedLogs(report)
              + "\nolder values and deleted rows may reappear there, and counters may disagree with their idempotency keys:"
              + " a replay with the original keys repairs nothing (see 'Repair after a loss' in docs/operations/lost-disk.md)");
      checkArgument(
          isConfirmed,
          "the loss becomes permanent, even if a disk returns later; confirm with --yes");
      options.apply(
          admin -> admin.acceptDataLoss(report),
          "accepted the loss; 'rowshard list-losses' shows this report again, and 'rowshard finish-repair' ends the repair");
    }

    private static String describeUndecidedLogs(LossReport report) {
      return report.getUndecidedLogCount() == 0
          ? ""
          : "\nthis omits %d logs whose recovery is undecided, so more may be lost; repeat this command until it reports no loss"
              .formatted(report.getUndecidedLogCount());
    }

    /** The report omits a log until each replica that it waits for is declared lost. */
    private String describePendingRecoveries() {
      long logCount =
          options.query(Admin::getClusterStatus).getReplicas().getBlockedRecoveriesList().stream()
              .filter(recovery -> recovery.getMissingReplicasCount() > 0)
              .count();
      return logCount == 0
          ? ""
          : "\nthis omits %d logs whose recovery waits for replicas; 'rowshard status' says what to do"
              .formatted(logCount);
    }
  }

  /** Tells the owners of the data what to repair. */
  @Command(
      name = "list-losses",
      description =
          "Shows the tables, key ranges and time windows of accepted and possible losses.")
  public static final class ListLossesCommand implements Runnable {
    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      List<LossReport> reports = options.query(Admin::listLosses);
      if (reports.isEmpty() && !options.output.isJson()) {
        options.output.getWriter().println("no loss has been accepted");
      }
      for (LossReport report : reports) {
        LossReports.printReport(options.output, report, describeReport(report));
      }
    }

    private static String describeReport(LossReport report) {
      String time =
          report.getTimeMillis() == 0
              ? "an unknown time"
              : LossReports.formatTime(report.getTimeMillis());
      List<String> lines = new ArrayList<>();
      lines.add(
          report.getDeclaredServersCount() == 0
              ? "accepted at %s: %s".formatted(time, describeLoss(report))
              : "declared at %s: with the replicas on %s, the writes saved %s may be lost undetected in %s"
                  .formatted(
                      time,
                      String.join(", ", report.getDeclaredServersList()),
                      LossReports.describeWindow(report.getWindow()),
                      LossReports.describeRanges(report)));
      if (report.getUndecidedLogCount() > 0) {
        lines.add(
            "this omits %d logs whose recovery was undecided"
                .formatted(report.getUndecidedLogCount()));
      }
      if (report.getReturnedServersCount() > 0) {
        lines.add(
            "the window is extended, because %s may have kept running"
                .formatted(String.join(", ", report.getReturnedServersList())));
      }
      return String.join("\n", lines);
    }
  }

  /** Ends the protections that follow a loss. */
  @Command(
      name = "finish-repair",
      description = {
        "Lets tables accept unknown idempotency keys without an event time again after 'accept-loss'.",
        "Without a TABLE, it covers all, and releases the files of servers that returned after they were declared as stopped."
      })
  public static final class FinishRepairCommand implements Runnable {
    @Parameters(paramLabel = "TABLE", description = "The repaired tables. Default: all.")
    private List<String> tables = new ArrayList<>();

    @Option(names = "--yes", description = "Confirms. Without it, only shows what is pending.")
    private boolean isConfirmed;

    @Mixin private AdminOptions options = new AdminOptions();

    @Override
    public void run() {
      PendingRepairs repairs = options.query(this::selectRepairs);
      List<String> effects = new ArrayList<>();
      repairs
          .getTablesList()
          .forEach(
              table ->
                  effects.add(
                      "table '%s' counts a replay of a lost key without an event time again"
                          .formatted(table.getName())));
      repairs
          .getServersList()
          .forEach(
              server ->
                  effects.add(
                      "server %s deletes the files that may hold lost writes"
                          .formatted(server.getAddress())));
      if (effects.isEmpty()) {
        options.output.printResult(
            "no repair is pending", Map.of("result", "no repair is pending"));
        return;
      }
      checkArgument(
          isConfirmed,
          "after this command, %s; follow 'Repair after a loss' in docs/operations/lost-disk.md, and confirm with --yes",
          String.join(", and ", effects));
      options.apply(
          admin -> admin.finishRepair(repairs),
          "finished the repair of %d tables, and released the files of %d servers"
              .formatted(repairs.getTablesCount(), repairs.getServersCount()));
    }

    private PendingRepairs selectRepairs(Admin admin) {
      PendingRepairs repairs = admin.listPendingRepairs();
      if (tables.isEmpty()) {
        return repairs;
      }
      List<String> names = admin.listTables().stream().map(TableDescription::name).toList();
      tables.forEach(
          table -> checkArgument(names.contains(table), "table '%s' does not exist", table));
      return PendingRepairs.newBuilder()
          .addAllTables(
              repairs.getTablesList().stream()
                  .filter(table -> tables.contains(table.getName()))
                  .toList())
          .build();
    }
  }

  private static String describeLoss(LossReport report) {
    return "some writes saved %s are lost in %s"
        .formatted(
            LossReports.describeWindow(report.getWindow()), LossReports.describeRanges(report));
  }
}
