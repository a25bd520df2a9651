package io.rowshard.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.testing.history.ModelStore.Bug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the workload, the recorder and the checker together against {@link ModelStore}. */
@SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
class WorkloadTest {
  private static final int CLIENT_COUNT = 4;

  @Test
  void acceptsEveryHistoryOfCorrectStore() {
    for (int seed = 0; seed < 300; seed++) {
      CheckReport report = recordHistory(Bug.NONE, seed, 1_000).checkHistory();
      assertThat(report.violations()).as("seed %d", seed).isEmpty();
      assertThat(report.statistics().unverifiedWriteCount()).isZero();
    }
  }

  @Test
  void exercisesEveryOutcomeInLongHistory() {
    CheckReport report = recordHistory(Bug.NONE, 1, 200_000).checkHistory();

    report.assertValid();
    CheckReport.Statistics statistics = report.statistics();
    assertThat(
            List.of(
                statistics.savedWriteCount(),
                statistics.notAppliedWriteCount(),
                statistics.unknownWriteCount(),
                statistics.resolvedWriteCount(),
                statistics.replayedWriteCount(),
                statistics.getCount(),
                statistics.scanCount()))
        .allSatisfy(count -> assertThat(count).isGreaterThan(1_000));
  }

  @Test
  void repeatsHistoryFromSeed() {
    assertThat(recordHistory(Bug.APPLIES_TWICE, 7, 1_000).checkHistory())
        .isEqualTo(recordHistory(Bug.APPLIES_TWICE, 7, 1_000).checkHistory());
  }

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGES_WITHOUT_APPLYING, LOST_WRITE",
    "APPLIES_TWICE, DUPLICATE_EFFECT",
    "APPLIES_REFUSED_WRITE, NOT_APPLIED_VISIBLE",
    "APPLIES_TIMED_OUT_WRITE_LATER, CLIENT_ORDER",
    "REORDERS_CLIENT_WRITES, CLIENT_ORDER",
    "IGNORES_IDEMPOTENCY_KEYS, DUPLICATE_EFFECT",
    "RETURNS_WRONG_RESULT, NOT_LINEARIZABLE",
    "RESOLVES_SAVED_AS_NOT_APPLIED, NOT_APPLIED_VISIBLE",
    "RESOLVES_NOT_APPLIED_AS_SAVED, LOST_WRITE",
    "IGNORES_DELETES, LOST_WRITE",
    "APPLIES_PART_OF_PUT, CORRUPT_ROW",
    "FLIPS_BIT, CORRUPT_ROW",
    "READS_STALE_ROW, LOST_WRITE",
    "SCAN_SKIPS_ROW, LOST_WRITE",
    "SCAN_REVERSES_ROWS, MALFORMED_SCAN",
    "NEVER_COMPLETES_WRITE, MISSING_OUTCOME",
    "FAILS_WITH_UNDOCUMENTED_EXCEPTION, INVALID_OUTCOME"
  })
  void detectsBug(Bug bug, Violation.Kind expectedKind) {
    CheckReport report = recordHistory(bug, 1, 10_000).checkHistory();

    assertThat(report.violations()).extracting(Violation::kind).contains(expectedKind);
  }

  /** Runs clients that crash and restart, with a concurrency that depends on the seed. */
  static HistoryRecorder recordHistory(Bug bug, long seed, int requestCount) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelStore store = new ModelStore(bug, seed);
    Workload workload = new Workload(new WorkloadConfig(List.of("table"), 16, 64), seed);
    HistoryRecorder recorder = new HistoryRecorder(() -> 0);
    List<WorkloadClient> clients = new ArrayList<>();
    int maxPendingStepCount = random.nextInt(1, 64);
    for (int i = 0; i < requestCount; i++) {
      while (clients.size() < CLIENT_COUNT) {
        clients.add(
            new WorkloadClient(
                store.openSession(), workload, recorder, Duration.ZERO, Duration.ZERO));
      }
      WorkloadClient client = clients.get(random.nextInt(CLIENT_COUNT));
      client.issueRequest();
      if (random.nextInt(50) == 0) {
        client.resolveUnknownWrites();
      } else if (random.nextInt(500) == 0) {
        client.recordCrash();
        clients.remove(client);
      }
      while (store.getPendingStepCount() > maxPendingStepCount) {
        store.runStep();
      }
    }
    runAllSteps(store);
    clients.forEach(WorkloadClient::resolveUnknownWrites);
    runAllSteps(store);
    clients.get(0).readAllRows();
    runAllSteps(store);
    return recorder;
  }

  private static void runAllSteps(ModelStore store) {
    while (store.getPendingStepCount() > 0) {
      store.runStep();
    }
  }
}
