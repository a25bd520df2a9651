package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.storage.RangeStore.PurgeState;
import io.rowshard.storage.RangeStore.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An idempotency key conflicts if both of its uses have an event time, and those differ. */
class StoredEventTimeTest {
  private static final long EVENT_MILLIS = 1_600_000_000_000L;

  private final StoreFixture fixture = RunFormatTest.createFixture();

  @ParameterizedTest
  @EnumSource
  void eventTimeSurvivesAFlushAndAPurge(ClusterVersion version) {
    fixture.clusterVersion = version;
    useKeys();
    assertEventTimesAreCompared();
    fixture.flush();
    assertEventTimesAreCompared();
    purgeDeletedRow();

    assertThat(fixture.store.hasHashedKeys()).isTrue();
    assertEventTimesAreCompared();
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-event-times.hex", "run-hashed-event-times.hex"})
  void readsStoredRun(String resource) {
    List<byte[]> lines = RunFormatTest.readResource(resource);
    fixture.simulation.await(RunFormatTest.open(fixture, lines.get(0), lines.get(1)));

    assertEventTimesAreCompared();
  }

  @Test
  @ExpectedToFail(
      value = "Releases up to 0.3.0 store no event time at cluster version 1",
      withExceptions = MultipleFailuresError.class)
  void comparesTheEventTimeOfAKeyThatAnEarlierReleaseStored() {
    List<byte[]> lines = RunFormatTest.readResource("run-version-1-event-time.hex");
    fixture.simulation.await(RunFormatTest.open(fixture, lines.get(0), lines.get(1)));

    assertOtherEventTimeConflictsSoftly(createUse("timed", EVENT_MILLIS));
  }

  @Test
  @ExpectedToFail(
      value = "At cluster version 1, a large entry has no cell with the event time",
      withExceptions = MultipleFailuresError.class)
  void comparesTheEventTimeOfALargeResultAtVersion1() {
    fixture.clusterVersion = ClusterVersion.V1;
    TestMutation use = createUse("timed", EVENT_MILLIS);
    int largeEntryBytes = StoreFixture.createSmallConfig(1 << 20).build().getLargeEntryBytes();
    for (int index = 0; index < largeEntryBytes / Long.BYTES; index++) {
      use.cells().put("counter-" + index, TestMutation.encodeLong(1));
    }
    assertThat(((Result.Applied) fixture.apply(use)).isDuplicate()).isFalse();

    assertOtherEventTimeConflictsSoftly(use);
  }

  /** The only permitted other result is a duplicate. */
  private void assertOtherEventTimeConflictsSoftly(TestMutation use) {
    assertIsDuplicate(use);
    TestMutation reuse = use.withIdempotencyKey(use.idempotencyKey(), EVENT_MILLIS + 1);
    Result result = fixture.apply(reuse);
    if (result instanceof Result.Applied applied) {
      assertThat(applied.isDuplicate()).isTrue();
    } else {
      assertConflicts(reuse, "another event time");
    }
    assertSoftly(softly -> softly.assertThat(result).isInstanceOf(Result.Rejected.class));
  }

  private void useKeys() {
    fixture.apply(createUse("timed", EVENT_MILLIS));
    fixture.apply(createUse("untimed", MutationView.NO_TIMESTAMP));
  }

  private void purgeDeletedRow() {
    fixture.apply(deleteRow("row"));
    fixture.flush();
    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
  }

  private void assertEventTimesAreCompared() {
    assertIsDuplicate(createUse("timed", EVENT_MILLIS));
    assertIsDuplicate(createUse("timed", MutationView.NO_TIMESTAMP));
    assertIsDuplicate(createUse("untimed", EVENT_MILLIS));
    assertConflicts(createUse("timed", EVENT_MILLIS + 1), "another event time");
    assertConflicts(createUse("timed", EVENT_MILLIS - 1), "another event time");
    assertConflicts(
        increment("row", "cents", 8).withIdempotencyKey("timed", EVENT_MILLIS), "operands");
  }

  private void assertIsDuplicate(TestMutation mutation) {
    assertThat(((Result.Applied) fixture.apply(mutation)).isDuplicate()).isTrue();
  }

  private void assertConflicts(TestMutation mutation, String expectedCause) {
    Result.Rejected result = (Result.Rejected) fixture.apply(mutation);
    assertThat(result.outcome()).isEqualTo(WriteOutcome.KEY_CONFLICT);
    assertThat(result.reason()).contains(expectedCause);
  }

  private static TestMutation createUse(String key, long eventMillis) {
    return increment("row", "cents", 7).withIdempotencyKey(key, eventMillis);
  }

  /** Prints the two fixtures for the current format version. */
  public static void main(String[] arguments) {
    StoredEventTimeTest test = new StoredEventTimeTest();
    test.useKeys();
    test.fixture.flush();
    RunFormatTest.printRun(test.fixture);
    test.purgeDeletedRow();
    RunFormatTest.printRun(test.fixture);
  }
}
