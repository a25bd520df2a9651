package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.testing.simulation.FleetSimulation.Shape;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All durations are virtual. */
final class FleetSimulationTest {
  private static final Shape SMALL_FLEET = new Shape(20, 200, 1, 100);
  private static final Shape LARGE_FLEET = new Shape(60, 600, 1, 300);

  @Test
  void costPerNodeDoesNotGrowWithTheFleet() {
    Map<String, FleetPhase> small = runFleet(SMALL_FLEET);
    Map<String, FleetPhase> large = runFleet(LARGE_FLEET);

    List<String> names = List.of("Steady load", "One server is killed", "One server loses power");
    for (String name : names) {
      FleetPhase phase = large.get(name);
      assertThat(phase.client().meanFrameCount())
          .as(name)
          .isLessThan(1.1 * small.get(name).client().meanFrameCount());
      assertThat(phase.client().meanBytes())
          .as(name)
          .isLessThan(1.1 * small.get(name).client().meanBytes());
      assertThat(phase.server().meanFrameCount())
          .as(name)
          .isLessThan(1.1 * small.get(name).server().meanFrameCount());
      assertThat(phase.maxLocationRequestCount()).as(name).isLessThanOrEqualTo(2);
      assertThat(phase.maxAffectedLatency()).as(name).isLessThan(Duration.ofSeconds(3));
      assertThat(phase.maxOtherLatency()).as(name).isLessThan(Duration.ofMillis(700));
    }
    assertHandshakesAreBounded(small, names, SMALL_FLEET);
    assertHandshakesAreBounded(large, names, LARGE_FLEET);
    assertThat(large.get("A rack of 10% loses power").maxAffectedLatency())
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void seriesOfMovesCostsAClientOneLocationRequestInFiveSecondsAtMost() {
    FleetPhase phase =
        runFleet(new Shape(10, 2_000, 1, 50)).get("It returns, and ranges move to it");

    assertThat(phase.duration()).isGreaterThan(Duration.ofSeconds(20));
    assertThat(phase.maxLocationRequestCount()).isBetween(1L, phase.duration().toSeconds() / 5);
    assertThat(phase.maxAffectedLatency()).isLessThan(Duration.ofMillis(250));
  }

  /** The other counts omit handshakes. A client connects to each server once, with two frames. */
  private static void assertHandshakesAreBounded(
      Map<String, FleetPhase> phases, List<String> names, Shape shape) {
    assertThat(
            names.stream()
                .mapToDouble(name -> phases.get(name).client().meanHandshakeCount())
                .sum())
        .as("handshake frames of a client")
        .isBetween(1.0, 2.0 * shape.serverCount());
    int peerCount = shape.clientCount() + 2 * shape.serverCount();
    assertThat(
            names.stream()
                .mapToDouble(name -> phases.get(name).server().meanHandshakeCount())
                .sum())
        .as("handshake frames of a server, whose peers connect in both directions")
        .isBetween(1.0, 2.0 * peerCount);
  }

  private static Map<String, FleetPhase> runFleet(Shape shape) {
    Map<String, FleetPhase> phases = new HashMap<>();
    new FleetSimulation(shape, 1, phase -> phases.put(phase.name(), phase)).run();
    return phases;
  }
}
