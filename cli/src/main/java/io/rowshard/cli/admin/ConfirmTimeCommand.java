package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Admin;
import io.rowshard.node.http.ClockProblems;
import io.rowshard.protocol.proto.ClockStatus;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lets expiry cross a gap in the cluster time. */
@Command(
    name = "confirm-time",
    description = {
      "Confirms that the clocks are correct after a long outage or a forward step.",
      "Cells whose time to live has ended by those clocks are then deleted permanently."
    })
public final class ConfirmTimeCommand implements Runnable {
  @Option(names = "--yes", description = "Confirms. Without it, only shows the time and the gap.")
  private boolean isConfirmed;

  @Option(
      names = "--discard-step",
      description =
          "Counts a rejected step as age of the cells. Use it if that time has really passed, or if the step was reverted.")
  private boolean discardsStep;

  @Mixin private AdminOptions options = new AdminOptions();

  @Override
  public void run() {
    if (!isConfirmed) {
      ClockStatus clocks = options.query(Admin::getClusterStatus).getClocks();
      options.output.getErrorWriter().println(describeEffect(clocks));
    }
    checkArgument(isConfirmed, "if the clocks are correct, confirm with --yes");
    options.apply(
        discardsStep ? Admin::confirmTimeAndDiscardStep : Admin::confirmTime,
        "the cluster time is confirmed");
  }

  private String describeEffect(ClockStatus clocks) {
    if (clocks.getMajorityMissing()) {
      return "no majority of the machines agrees on the time; see 'rowshard status'";
    }
    String reading = "the clocks show " + Instant.ofEpochMilli(clocks.getVotedMillis());
    long gapMillis = clocks.getUnconfirmedGapMillis() + clocks.getRejectedStepMillis();
    if (gapMillis == 0) {
      return reading + ", and no gap needs a confirmation";
    }
    long stepMillis = discardsStep ? 0 : Math.min(gapMillis, clocks.getStoredStepMillis());
    return "%s, which is %s past the confirmed time%n%scells will age by %s, and idempotency keys will not age"
        .formatted(
            reading,
            ClockProblems.formatMillis(gapMillis),
            stepMillis == 0
                ? ""
                : ClockProblems.formatMillis(stepMillis)
                    + " of that counts as a rejected step, so ",
            ClockProblems.formatMillis(gapMillis - stepMillis));
  }
}
