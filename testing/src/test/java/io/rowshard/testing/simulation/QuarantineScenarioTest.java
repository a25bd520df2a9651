package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Increment;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server that cannot read runs is quarantined, and its error outlasts the quarantine. */
@ForEachSeed
final class QuarantineScenarioTest {
  private static final String BALANCED_TABLE = "balanced";
  private static final List<byte[]> KEYS = createKeys(30);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  QuarantineScenarioTest(long seed) {
    scenario =
        new Scenario(seed, Collections.nCopies(4, ""), server -> {}, /* isBalancing= */ true);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void serverWithALastingErrorMakesRangesUnavailableOnlyOnce() {
    steps.createTable(BALANCED_TABLE, KEYS);
    incrementAllRanges();
    simulation.await(scenario.getAdmin().flushTable(BALANCED_TABLE));
    Node faultyServer = scenario.cluster.addServer("");
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == faultyServer.getMachine()
                    && Scenario.getMethodId(frame) == SegmentMethods.READ_RUN.id()
                ? Verdict.RESET
                : Verdict.DELIVER);
    simulation.runUntil(() -> ownsRange(faultyServer));
    simulation.runUntil(() -> !ownsRange(faultyServer));
    incrementAllRanges();
    assertThat(scenario.getCount("coordinator.moves.unopened")).isPositive();
    assertThat(incrementAllRanges()).isLessThan(Duration.ofSeconds(1));

    for (int second = 0; second < 200; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      boolean isOwner = ownsRange(faultyServer);
      Duration latency = incrementAllRanges();
      if (isOwner) {
        assertSoftly(
            softly ->
                softly
                    .assertThat(latency)
                    .as("the latency while %s owns a range again", faultyServer)
                    .isLessThan(Duration.ofSeconds(2)));
      }
    }
  }

  private boolean ownsRange(Node server) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return metadata.getRanges().stream()
        .map(metadata::findOwnerHost)
        .anyMatch(server.getMachine().getHost()::equals);
  }

  /** Returns the latency of the slowest increment. */
  private Duration incrementAllRanges() {
    long startNanos = simulation.getNowNanos();
    steps.saveRows(KEYS, key -> new Increment(BALANCED_TABLE, key).add("count", 1));
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }
}
