package io.rowshard.testing.simulation;

import static io.rowshard.testing.bytecode.Rewrite.replaceBody;
import static io.rowshard.testing.bytecode.Rewrite.replaceUses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.rowshard.testing.bytecode.Rewrite;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs a sample of {@link StandbySimulation}, and shows that its checks can fail. */
@Execution(CONCURRENT)
class StandbySimulationTest {
  private static final SeedRunner CORRECT_RUNNER =
      SeedRunner.create(StandbySimulation.class, List.of());
  private static final List<FaultType> ALL_FAULTS = List.of(FaultType.values());
  private static final int SEED_COUNT = 8;
  private static final int MAX_SEEDS_PER_BUG = 60;

  @SuppressWarnings("ImmutableEnumChecker") // A rewrite has no state.
  enum Bug {
    CHANGES_WITHOUT_KEYS(replaceBody("storage.ChangeRead", "includeKeys", "{}")),
    SUFFIX_WITHOUT_BASE(
        replaceUses(
            "storage.SuffixResolver",
            "resolveVersion",
            "appendWithBase",
            "$proceed($1, new byte[0]);")),
    CURSOR_NOT_FLUSHED(
        replaceUses(
            "storage.RangeStandby",
            "installFlush",
            "getSourceSpans",
            "$_ = flushedCursor.getSpansCount() == 0 ? $proceed($$) : null;")),
    STANDBY_TAKES_WRITES(
        replaceUses("server.write.MutationApplier", "applyBatch", "isReadOnly", "$_ = false;")),
    SWITCHOVER_WITHOUT_CATCH_UP(
        replaceUses(
            "coordinator.service.ReplicationLink",
            "advanceSwitchover",
            "findConfirmedPosition",
            "$_ = Long.MAX_VALUE;")),
    WATERMARK_OF_THE_REPORT(
        replaceUses(
            "coordinator.service.ReplicationLink",
            "advanceStandby",
            "watermarkMillis",
            "$_ = Long.MAX_VALUE;"));

    private final Rewrite rewrite;

    Bug(Rewrite rewrite) {
      this.rewrite = rewrite;
    }
  }

  @Test
  void seedsPass() {
    Counts totals = new Counts();
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> CORRECT_RUNNER.runSeed(seed, ALL_FAULTS))
        .toList()
        .forEach(result -> result.counts().forEach(totals::add));

    assertThat(totals.get("standby.switchovers")).isPositive();
    assertThat(totals.get("standby.replayed_writes")).isPositive();
    assertThat(totals.get("standby.compared_cells")).isPositive();
    assertThat(totals.get("standby.compared_keys")).isPositive();
    assertThat(totals.get("standby.stream_changes")).isPositive();
    assertThat(totals.get("standby.expired_numbers")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void checksFindInjectedBug(Bug bug) throws IOException {
    SeedRunner runner = SeedRunner.create(StandbySimulation.class, List.of(bug.rewrite));

    long seed = BugSeeds.findSeed(bug, MAX_SEEDS_PER_BUG, each -> findsViolation(runner, each));

    CORRECT_RUNNER.runSeed(seed, ALL_FAULTS);
  }

  private static boolean findsViolation(SeedRunner runner, long seed) {
    Throwable failure = catchThrowable(() -> runner.runSeed(seed, ALL_FAULTS));
    return failure != null
        && !Collections.disjoint(
            ViolationError.findKinds(failure),
            Set.of(Kind.WRONG_REPLICA, Kind.UNREPLICATED_WRITE, Kind.SPLIT_BRAIN));
  }
}
