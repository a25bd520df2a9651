package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CancelledPurgeTest {
  /** The purge writes three runs: its rows, its hashed idempotency keys, and its other keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void closingTheRangeDuringAnyRunClosesEveryWriter(int startedRunCount) {
    StoreFixture fixture = RunFormatTest.createFixture();
    fixture.apply(increment("deleted", "cents", 7).withIdempotencyKey("e1"));
    fixture.apply(increment("retained", "cents", 7).withIdempotencyKey("e2"));
    fixture.apply(deleteRow("deleted"));
    fixture.flush();
    int writerCount = fixture.files.writeClasses.size() + startedRunCount;

    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.files.writeClasses.size() == writerCount);

    fixture.closeAndAssertNoLeak();
  }
}
