package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.storage.RangeStore.PurgeState;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A purge keeps the idempotency keys of absent rows as hashes, until their retention ends. */
class HashedKeyTest {
  private static final TestMutation FIRST = increment("row", "cents", 7).withIdempotencyKey("e1");

  private final StoreFixture fixture = RunFormatTest.createFixture();

  private void applyDeleteAndPurge(List<TestMutation> mutations) {
    mutations.forEach(fixture::apply);
    mutations.forEach(mutation -> fixture.apply(deleteRow(mutation.rowKey())));
    fixture.flush();
    purgeRange();
  }

  private void purgeRange() {
    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
  }

  private void assertDuplicateWithoutValues(TestMutation mutation) {
    Result.Applied result = (Result.Applied) fixture.apply(mutation);
    assertThat(result.isDuplicate()).isTrue();
    assertThat(result.values()).isEmpty();
  }

  @Test
  void keysOfSeveralBatchesSurviveASplitAndAnotherPurge() {
    List<TestMutation> mutations =
        IntStream.range(1_000, 4_000)
            .mapToObj(index -> increment("row-" + index, "cents", 7).withIdempotencyKey("e1"))
            .toList();
    applyDeleteAndPurge(mutations);
    assertThat(fixture.openRun(1).getSummary().hasHashedKeys()).isTrue();
    mutations.forEach(this::assertDuplicateWithoutValues);

    fixture.reopen(2, "row-2", "row-3");
    purgeRange();

    mutations.subList(1_000, 2_000).forEach(this::assertDuplicateWithoutValues);
    assertThat(fixture.scanAll()).isEmpty();
    assertThat(fixture.store.getStoredBytes()).isLessThan(mutations.size());
    assertThat(fixture.simulation.await(fixture.store.findSplitKey())).isNull();
    fixture.closeAndAssertNoLeak();
  }

  @Test
  void largeResultIsRemoved() {
    TreeMap<String, String> deltas = new TreeMap<>();
    for (int index = 0; index < Limits.MAX_EVALUATED_COLUMN_COUNT; index++) {
      deltas.put("c" + index, encodeLong(index));
    }
    TestMutation mutation = new TestMutation(MutationType.INCREMENT, "row", deltas, "e1");

    applyDeleteAndPurge(List.of(mutation));

    assertDuplicateWithoutValues(mutation);
    fixture.closeAndAssertNoLeak();
  }

  @Test
  void differentMutationConflictsUntilTheRetentionEnds() {
    fixture.setExpiry(Duration.ZERO, Duration.ofMinutes(1));
    applyDeleteAndPurge(List.of(FIRST));
    TestMutation other = increment("row", "cents", 8).withIdempotencyKey("e1");
    assertThat(((Result.Rejected) fixture.apply(other)).outcome())
        .isEqualTo(WriteOutcome.KEY_CONFLICT);
    assertThat(fixture.store.hasHashedKeys()).isTrue();

    fixture.simulation.runFor(Duration.ofMinutes(2));

    assertThat(fixture.store.hasHashedKeys()).isFalse();
    assertThat(((Result.Applied) fixture.apply(other)).isDuplicate()).isFalse();
  }

  @Test
  void laterUseOfAKeyReplacesAnExpiredHashThatThePurgeRetains() {
    applyDeleteAndPurge(List.of(FIRST));
    fixture.simulation.runFor(Duration.ofMinutes(2));
    TestMutation second = increment("row", "cents", 8).withIdempotencyKey("e1");
    // As during a snapshot, the key has expired for writes, but not for merges.
    fixture.setExpiry(Duration.ZERO, Duration.ofMinutes(1));
    assertThat(((Result.Applied) fixture.apply(second)).isDuplicate()).isFalse();
    fixture.setExpiry(Duration.ZERO, Duration.ofHours(1));

    applyDeleteAndPurge(List.of(second));

    assertDuplicateWithoutValues(second);
    fixture.closeAndAssertNoLeak();
  }

  @Test
  void readsStoredRun() {
    List<byte[]> lines = RunFormatTest.readResource("run-v4-hashed-key.hex");
    fixture.simulation.await(RunFormatTest.open(fixture, lines.get(0), lines.get(1)));

    assertDuplicateWithoutValues(FIRST);
  }

  /** Prints the fixture for the current format version. */
  public static void main(String[] arguments) {
    HashedKeyTest test = new HashedKeyTest();
    test.applyDeleteAndPurge(List.of(FIRST));
    RunFormatTest.printRun(test.fixture);
  }
}
