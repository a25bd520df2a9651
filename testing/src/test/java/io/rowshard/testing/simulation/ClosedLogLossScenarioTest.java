package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A log loses all its replicas while a range has an unflushed replay. The range's column {@code
 * list} has "a" in a run, "b" in the closed log, "c" in its tail, and "d" in the owner's log.
 * Durations are virtual.
 */
@ForEachSeed
final class ClosedLogLossScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin admin;
  private final int closedLogId;

  /** An increment in the tail, whose replies do not reach its client. */
  private final CompletableFuture<WriteResult> unansweredIncrement;

  ClosedLogLossScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(8, ""));
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    scenario.save(createAppend("a"));
    scenario.flushTable();
    scenario.save(createAppend("b"));
    simulation.runFor(Duration.ofSeconds(3));
    scenario.blockReplies();
    unansweredIncrement = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofMillis(20));
    simulation.await(scenario.observer.write(createAppend("c")));
    closedLogId = scenario.getRange().getOwnerLogId();
    scenario.crashOwner();
    simulation.await(scenario.observer.write(createAppend("d")));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getRange().getManifest().getUnflushedReplay().getTailFirstLsn())
        .isPositive();
  }

  @Test
  void runningOwnerLosesNothingWithTheClosedLog() {
    deleteLog(closedLogId);
    scenario.dropRepliesAndHeal();

    simulation.await(admin.waitUntilReplicated());

    assertThat(simulation.await(admin.findDataLoss()).getRangeCount()).isZero();
    scenario.crashOwner();
    assertThat(scenario.readText("list")).isEqualTo("abcd");
    assertThat(simulation.await(unansweredIncrement).getLong("count")).isOne();
  }

  @Test
  void acceptedLossOfTheClosedLogKeepsItsTail() {
    acceptLossOfLog(closedLogId);

    assertThat(scenario.readText("list")).isEqualTo("acd");
    verifyIncrementIsNotRepeated(11);
  }

  @Test
  void acceptedLossOfTheOwnersLogKeepsTheCommittedPartOfTheClosedLog() {
    acceptLossOfLog(scenario.getRange().getOwnerLogId());

    assertThat(scenario.readText("list")).isEqualTo("ab");
    verifyIncrementIsNotRepeated(10);
  }

  private void deleteLog(int logId) {
    Set<Long> fileIds =
        scenario.cluster.getMetadata().getReferencedReplicas().stream()
            .map(replica -> replica.fileId())
            .filter(fileId -> FileIds.getLogId(fileId) == logId)
            .filter(fileId -> !OpenBugSteps.listRunFileIds(scenario.getRange()).contains(fileId))
            .collect(toSet());
    new OpenBugSteps(scenario).deleteReplicas(fileIds);
  }

  private void acceptLossOfLog(int logId) {
    scenario.cluster.getServers().forEach(Node::kill);
    deleteLog(logId);
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isFalse();
    simulation.await(
        admin.declareReplicasLost(
            scenario.cluster.getServers().stream()
                .map(SimulatedCluster::getClientAddress)
                .toArray(String[]::new)));
    simulation.runFor(Duration.ofSeconds(5));
    LossReport report = simulation.await(admin.findDataLoss());
    assertThat(report.getRangeCount()).isOne();
    simulation.await(admin.acceptDataLoss(report));
  }

  private void verifyIncrementIsNotRepeated(long expectedCount) {
    simulation.await(scenario.observer.write(createIncrement(10)));
    scenario.dropRepliesAndHeal();
    assertThat(scenario.awaitFailure(unansweredIncrement).getStatus())
        .isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(expectedCount);
  }
}
