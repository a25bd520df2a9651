package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.IsolationChecker.TARGET_LATENCY;
import static io.rowshard.testing.simulation.LastingFault.CUT_OFF_FROM_SERVERS;
import static io.rowshard.testing.simulation.LastingFault.FULL_DISK;
import static io.rowshard.testing.simulation.LastingFault.PAUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.segment.SegmentConfig;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes to the ranges of healthy servers keep flowing during overlapping faults (P5). */
@ForEachSeed
final class FaultIsolationScenarioTest {
  private static final List<String> UNLABELLED_RACKS = Collections.nCopies(6, "");

  /** The first two servers have no label, so each is its own rack. */
  private static final List<String> UNEVEN_RACKS = List.of("", "", "a", "a", "a", "a");

  private final long seed;

  FaultIsolationScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void twoPausedServersFailNoWriteToOtherRanges() {
    assertThat(measureHealthyLatency(new Scenario(seed, UNLABELLED_RACKS), PAUSED, PAUSED))
        .isLessThanOrEqualTo(TARGET_LATENCY);
  }

  @ParameterizedTest
  @EnumSource
  void otherRangesMeetTheTarget(LastingFault fault) {
    assertThat(measureHealthyLatency(new Scenario(seed, UNLABELLED_RACKS), fault))
        .isLessThanOrEqualTo(TARGET_LATENCY);
    assertThat(measureHealthyLatency(new Scenario(seed, UNLABELLED_RACKS), fault, fault))
        .isLessThanOrEqualTo(TARGET_LATENCY);
  }

  /** The random settings include this timeout. */
  @Test
  void otherRangesMeetTheTargetWithALongerTimeoutOfLogWrites() {
    SegmentConfig segment =
        SegmentConfig.builder()
            .segmentBytes(64 << 10)
            .runChunkBytes(16 << 10)
            .lateLogNanos(Duration.ofMillis(50).toNanos())
            .build();
    for (int index = 0; index < 100; index++) {
      Scenario scenario =
          new Scenario(100 * seed + index, UNLABELLED_RACKS, server -> server.segment(segment));
      Duration latency = measureHealthyLatency(scenario, PAUSED, PAUSED);

      assertThat(latency).isLessThanOrEqualTo(TARGET_LATENCY);
    }
  }

  /**
   * No file may lie in one rack while another has a live server. The server that is cut off
   * registers again after each eviction. In between, the cluster counts as full.
   */
  @Test
  void otherRangesDoNotStallWhileOneRackIsFullAndAnotherIsCutOff() {
    for (int index = 0; index < 100; index++) {
      Scenario scenario = new Scenario(100 * seed + index, UNEVEN_RACKS);

      // The checker fails if a write to another range is late, or is refused without cause.
      Duration unused = measureHealthyLatency(scenario, FULL_DISK, CUT_OFF_FROM_SERVERS);
    }
  }

  @Test
  void checkerAcceptsRefusalsWhileOnlyOneRackHasSpace() {
    Scenario scenario = new Scenario(seed, UNEVEN_RACKS);

    measureHealthyLatency(scenario, PAUSED, FULL_DISK);

    assertThat(scenario.cluster.getCounts().get("check.isolation.full_cluster_refusals"))
        .isPositive();
  }

  @Test
  void checkerReportsRefusalsAfterAnEvictedServerHasReturnedWithSpace() {
    Scenario scenario = new Scenario(seed, UNEVEN_RACKS);
    SimulatedCluster cluster = scenario.cluster;
    IsolationChecker checker = new IsolationChecker(cluster);
    List<Node> servers = cluster.getServers().subList(0, 2);
    Runnable unusedRepair = FULL_DISK.inject(cluster, servers.get(0));
    servers.get(1).kill();
    scenario.simulation.schedule(Duration.ofSeconds(1), servers.get(1)::start);
    // The checker does not know this fault, so it expects space in the second rack.
    scenario.simulation.schedule(
        Duration.ofSeconds(4), () -> servers.forEach(server -> FULL_DISK.inject(cluster, server)));

    assertThatThrownBy(
            () ->
                checker.verifyHealthyRanges(
                    servers, List.of(FULL_DISK.name(), FaultType.SERVER_KILL.name())))
        .hasMessageContainingAll(Kind.HEALTHY_RANGE_STALLED.name(), "the cluster is full");
  }

  @Test
  void checkerReportsRefusalsThatItsFaultsDoNotExplain() {
    SimulatedCluster cluster = new Scenario(seed, UNEVEN_RACKS).cluster;
    IsolationChecker checker = new IsolationChecker(cluster);
    List<Node> servers = cluster.getServers().subList(0, 2);
    servers.forEach(server -> FULL_DISK.inject(cluster, server));

    assertThatThrownBy(
            () -> checker.verifyHealthyRanges(servers.subList(0, 1), List.of(FULL_DISK.name())))
        .hasMessageContainingAll(Kind.HEALTHY_RANGE_STALLED.name(), "the cluster is full");
  }

  /**
   * Injects {@code faults} into the first servers, and returns the highest latency of the others.
   */
  private static Duration measureHealthyLatency(Scenario scenario, LastingFault... faults) {
    SimulatedCluster cluster = scenario.cluster;
    IsolationChecker checker = new IsolationChecker(cluster);
    List<Node> servers = cluster.getServers().subList(0, faults.length);
    for (int index = 0; index < faults.length; index++) {
      Runnable unusedRepair = faults[index].inject(cluster, servers.get(index));
    }

    Duration latency =
        checker.verifyHealthyRanges(servers, Stream.of(faults).map(LastingFault::name).toList());

    assertThat(cluster.getCounts().get("check.healthy_range_writes")).isPositive();
    return latency;
  }
}
