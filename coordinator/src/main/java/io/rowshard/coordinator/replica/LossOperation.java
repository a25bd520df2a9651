package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.health.Liveness;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.rpc.RpcException;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A command that checks servers, assesses the ranges that it would affect, and may then apply. */
final class LossOperation implements ReplicaOperation {
  /** Runs once, when the assessment is complete. */
  interface Conclusion {
    LossReport conclude() throws RpcException;
  }

  /**
   * @param emptyAssessmentWaitReason if not null, why an assessment without ranges is no result yet
   */
  record Plan(
      LossAssessment assessment,
      @Nullable String emptyAssessmentWaitReason,
      Conclusion conclusion) {}

  private static final String PENDING_LOSS =
      "the replicas of the servers that are declared lost have not been listed yet";

  private final ReplicaAuditor auditor;
  private final Collection<Server> servers;
  private final long checkSequence;
  private final Supplier<@Nullable String> waitReasonFinder;
  private final Supplier<Plan> planner;
  private @Nullable Plan plan;
  private @Nullable LossReport report;

  /**
   * {@code planner} runs once each of {@code servers} is down or has been checked again, and {@code
   * waitReasonFinder} returns null.
   */
  LossOperation(
      ReplicaAuditor auditor,
      Collection<Server> servers,
      Supplier<@Nullable String> waitReasonFinder,
      Supplier<Plan> planner) {
    this.auditor = auditor;
    this.servers = servers;
    this.checkSequence = auditor.requestChecks(servers);
    this.waitReasonFinder = waitReasonFinder;
    this.planner = planner;
  }

  @Override
  public @Nullable String advanceCommand() throws RpcException {
    if (plan == null) {
      for (Server server : servers) {
        if (!isDown(server) && !auditor.isCheckedSince(server, checkSequence)) {
          return auditor.describePendingCheck(server);
        }
      }
      if (isLossPending()) {
        return PENDING_LOSS;
      }
      String waitReason = waitReasonFinder.get();
      if (waitReason != null) {
        return waitReason;
      }
      plan = planner.get();
    }
    if (report == null) {
      if (!plan.assessment.advanceAssessment()) {
        return "the assessment of the affected ranges has not finished yet";
      }
      String waitReason = plan.emptyAssessmentWaitReason;
      if (waitReason != null && plan.assessment.getRanges().isEmpty()) {
        plan = null;
        return waitReason;
      }
      report = plan.conclusion.conclude();
    }
    return isLossPending() ? PENDING_LOSS : null;
  }

  private boolean isLossPending() {
    return servers.stream().anyMatch(auditor::isLossPending);
  }

  @Override
  public AdminResponse.Builder buildResponse() {
    return AdminResponse.newBuilder().setLossReport(requireNonNull(report));
  }

  /** One late heartbeat must not turn a command about a few replicas into one about all of them. */
  private static boolean isDown(Server server) {
    return server.log == null || server.contact.getLiveness().isAtLeast(Liveness.UNREACHABLE);
  }
}
