package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.storage.RangeStore.PurgeState;
import io.rowshard.storage.RangeStore.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
