package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(CONCURRENT)
final class ClusterSimulationTest {
  private static final List<FaultType> ALL_FAULTS = List.of(FaultType.values());
  private static final SeedRunner RUNNER = SeedRunner.create(List.of());
  private static final int MIN_SEED_COUNT = 60;
  private static final int MAX_SEED_COUNT = 1_000;
  private static final int MAX_SEEDS_PER_FAULT = 20;

  /** At least a twentieth of all seeds reach each. A rarer path needs a directed scenario. */
  private static final List<String> RECOVERY_PATHS =
      List.of(
          "check.isolation.fault_count_2",
          "check.unfinalized_upgrade",
          "command.finalize_upgrade",
          "history.purges.verified",
          "history.writes.not_applied",
          "history.writes.overflowed",
          "history.writes.resolved",
          "metadata.unknown_results.applied",
          "rowshard.coordinator.evictions",
          "rowshard.coordinator.files.moved",
          "rowshard.coordinator.files.unmoved",
          "rowshard.coordinator.merges",
          "rowshard.coordinator.moves",
          "rowshard.coordinator.splits",
          "rowshard.coordinator.splits.multiway",
          "rowshard.segment.log.recycled",
          "rowshard.segment.log.switches.failed",
          "rowshard.segment.log.switches.late",
          "rowshard.segment.reads.hedged",
          "rowshard.segment.reads.reconstructed",
          "rowshard.segment.recovery.authoritative",
          "rowshard.segment.recovery.quorum",
          "rowshard.segment.shards.repaired",
          "rowshard.server.file.deletions",
          "rowshard.server.log.closures",
          "rowshard.server.map.peer.pages",
          "rowshard.server.range.replayed.records",
          "rowshard.server.session.expirations",
          "rowshard.server.write.duplicates",
          "rowshard.server.write.parks",
          "rowshard.storage.compaction.runs",
          "rowshard.storage.continuation.runs",
          "rowshard.storage.expired.runs",
          "rowshard.storage.flush.failures",
          "rowshard.storage.merges.garbage",
          "rowshard.storage.merges.level",
          "rowshard.storage.merges.window",
          "rowshard.storage.resumed.merges",
          "rowshard.storage.repair.runs");

  @Test
  void seedsPassAndReachEveryRecoveryPath() {
    Counts totals = new Counts();
    LongStream.rangeClosed(1, MIN_SEED_COUNT)
        .parallel()
        .mapToObj(seed -> RUNNER.runSeed(seed, ALL_FAULTS))
        .toList()
        .forEach(result -> result.counts().forEach(totals::add));

    // Any change of the product changes what each seed reaches, so no path depends on given seeds.
    for (long seed = MIN_SEED_COUNT + 1;
        seed <= MAX_SEED_COUNT && !listUnreachedPaths(totals).isEmpty();
        seed++) {
      RUNNER.runSeed(seed, ALL_FAULTS).counts().forEach(totals::add);
    }
    assertThat(listUnreachedPaths(totals)).isEmpty();
  }

  private static List<String> listUnreachedPaths(Counts totals) {
    return RECOVERY_PATHS.stream().filter(name -> totals.get(name) == 0).toList();
  }

  @ParameterizedTest
  @EnumSource
  void clusterSurvivesRepeatedFaultsOfOneType(FaultType type) {
    String counter = "fault." + type.name().toLowerCase(Locale.ROOT);
    long firstSeed = 1_000L * (ALL_FAULTS.indexOf(type) + 1);

    assertThat(
            LongStream.range(firstSeed, firstSeed + MAX_SEEDS_PER_FAULT)
                .mapToObj(seed -> RUNNER.runSeed(seed, List.of(type)))
                .anyMatch(result -> result.counts().containsKey(counter)))
        .as("some seed injects the fault")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {101, 102, 103, 104, 105})
  void seedReplaysExactly(long seed) {
    SeedRunner.Result first = RUNNER.runSeed(seed, ALL_FAULTS);

    assertThat(RUNNER.runSeed(seed, ALL_FAULTS)).isEqualTo(first);
    assertThat(first.traceHash()).isNotZero();
  }

  /** The manifest's version differs between class directories and jars, and with each commit. */
  @Test
  void handshakesDoNotDependOnThePackaging() {
    Scenario scenario = new Scenario(1);

    var status = scenario.simulation.await(scenario.getAdmin().getClusterStatus());

    assertThat(status.getServersList())
        .extracting(server -> server.getVersion())
        .containsOnly("simulation");
  }
}
