package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.SimulatedCluster.getClientAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Put;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The move or repair of a range that cannot open must not fail over its owner's other ranges. */
@ForEachSeed
final class UnopenedRangeScenarioTest {
  private static final String HEALTHY_TABLE = "healthy";

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final AsyncAdmin admin;

  UnopenedRangeScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    admin = scenario.getAdmin();
  }

  @Test
  @ExpectedToFail(
      value = "Only a fence takes the pending records of an unopened range out of the log",
      withExceptions = MultipleFailuresError.class)
  void moveOfARangeWithPendingPutsKeepsItsOwnersLogOpen() {
    scenario.flushTable();
    Node owner = steps.killOwner();
    failRunReads(owner.getMachine());
    scenario.save(createPut("pending"));
    createHealthyRange(owner);

    assertLogStaysOpen(() -> scenario.awaitOwnerOtherThan(owner));
  }

  @Test
  @ExpectedToFail(
      value = "Only a fence takes the pending records of an unopened range out of the log",
      withExceptions = MultipleFailuresError.class)
  void drainOfARangeWithPendingPutsKeepsItsOwnersLogOpen() {
    Node owner = loseRun(/* hasPendingPut= */ true);

    assertLogStaysOpen(() -> simulation.await(admin.drainServer(getClientAddress(owner))));
  }

  @Test
  @ExpectedToFail(
      value = "An accepted loss restarts the log of every owner of a lost run",
      withExceptions = MultipleFailuresError.class)
  void acceptedLossOfARunKeepsItsOwnersLogOpen() {
    loseRun(/* hasPendingPut= */ false);
    var report = simulation.await(admin.findDataLoss());
    assertThat(report.getRangeCount()).isOne();

    assertLogStaysOpen(() -> simulation.await(admin.acceptDataLoss(report)));
  }

  /** Returns the server that cannot open the range, and that also owns a healthy one. */
  private Node loseRun(boolean hasPendingPut) {
    scenario.flushTable();
    scenario.save(createAppend("unflushed"));
    steps.deleteReplicas(listRunFileIds(scenario.getRange()));
    // The put must arrive before the next owner finds that the run is lost.
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            Scenario.getMethodId(frame) == SegmentMethods.READ_RUN.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
    steps.killOwner();
    scenario.cluster.getServers().forEach(Node::start);
    if (hasPendingPut) {
      scenario.save(createPut("pending"));
    }
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
    simulation.runFor(Duration.ofSeconds(35));
    Node owner = scenario.getOwner();
    createHealthyRange(owner);
    return owner;
  }

  /** Fails the local and the remote reads of runs on {@code machine}. */
  private void failRunReads(SimulatedMachine machine) {
    machine
        .getDisk()
        .setInterceptor((operation, name) -> operation == Operation.READ && name.endsWith(".run"));
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == machine && Scenario.getMethodId(frame) == SegmentMethods.READ_RUN.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
  }

  private void createHealthyRange(Node owner) {
    simulation.await(admin.createTable(HEALTHY_TABLE, List.of()));
    simulation.await(admin.moveRange(HEALTHY_TABLE, KEY, getClientAddress(owner)));
    scenario.save(new Put(HEALTHY_TABLE, KEY).add("value", KEY));
  }

  private void assertLogStaysOpen(Runnable action) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    RangeRecord healthyRange = metadata.getRange(HEALTHY_TABLE, KEY);
    BooleanSupplier isLogClosed = metadata.watchOwner(HEALTHY_TABLE, KEY);

    action.run();
    simulation.runFor(Duration.ofSeconds(5));

    assertSoftly(
        softly ->
            softly
                .assertThat(isLogClosed.getAsBoolean())
                .as("the log of range=%d is closed", healthyRange.getRangeId())
                .isFalse());
  }
}
