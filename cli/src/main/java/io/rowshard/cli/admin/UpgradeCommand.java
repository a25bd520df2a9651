package io.rowshard.cli.admin;

import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.UpgradeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowshard upgrade}. */
@Command(
    name = "upgrade",
    description = "Shows or raises the cluster version.",
    synopsisSubcommandLabel = "COMMAND")
public final class UpgradeCommand {
  @Command(
      name = "status",
      description = "Shows the cluster version, and the nodes that prevent a finalization.")
  void printStatus(@Mixin AdminOptions options) {
    UpgradeStatus status = options.query(Admin::getUpgradeStatus);
    options.output.printResult(
        "cluster version " + status.clusterVersion() + ": " + describeProgress(status),
        Output.createObject(
            "cluster_version", status.clusterVersion(),
            "latest_cluster_version", status.latestClusterVersion(),
            "finalized", status.isFinalized(),
            "blockers", status.blockers()));
  }

  private static String describeProgress(UpgradeStatus status) {
    if (status.isFinalized()) {
      return "finalized";
    }
    return "the upgrade to version %d is not finalized, so a rollback is possible\n"
            .formatted(status.latestClusterVersion())
        + (status.blockers().isEmpty()
            ? "all nodes support it; run 'rowshard upgrade finalize'"
            : String.join("\n", status.blockers()));
  }

  @Command(
      name = "finalize",
      description =
          "Enables the formats and features of this release, once all nodes run it. No rollback is possible afterwards.")
  void finalizeUpgrade(@Mixin AdminOptions options) {
    options.apply(Admin::finalizeUpgrade, "the upgrade is finalized");
  }
}
