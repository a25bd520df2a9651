package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A used key suppresses the same mutation and rejects any other, wherever it is stored. */
class IdempotencyKeyTest {
  enum Location {
    ACTIVE_MEMTABLE,
    FROZEN_MEMTABLE,
    REPLAYED_LOG,
    UNCACHED_RUN
  }

  private static final TestMutation FIRST = increment("row", "cents", 7).withIdempotencyKey("e1");

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private void moveKeysTo(Location location) {
    switch (location) {
      case ACTIVE_MEMTABLE -> {}
      case FROZEN_MEMTABLE ->
          fixture.process.observe(fixture.store.flush(new byte[0]), unused -> {});
      case REPLAYED_LOG -> {
        fixture.reopen(1, "", "");
        fixture.simulation.await(fixture.store.replay(fixture.redoRecords));
      }
      case UNCACHED_RUN -> {
        fixture.flush();
        fixture.reopen(1, "", "");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void rejectsDifferentMutationAndNamesKey(Location location) {
    fixture.apply(FIRST);
    moveKeysTo(location);

    for (TestMutation other :
        List.of(
            append("row", "log", "x"),
            append("row", "cents", encodeLong(7)),
            increment("row", "cents", 8),
            increment("row", "euros", 7))) {
      assertThat(fixture.apply(other.withIdempotencyKey("e1")))
          .isInstanceOfSatisfying(
              Result.Rejected.class,
              rejected -> assertThat(rejected.reason()).contains("idempotency key \"e1\""));
    }
    assertThat(((Result.Applied) fixture.apply(FIRST)).isDuplicate()).isTrue();
    assertThat(fixture.get("row")).isEqualTo(Map.of("cents", encodeLong(7)));
  }

  @ParameterizedTest
  @EnumSource
  void repeatsEveryValueOfWidestIncrement(Location location) {
    TreeMap<String, String> deltas = new TreeMap<>();
    for (int index = 0; index < Limits.MAX_EVALUATED_COLUMN_COUNT; index++) {
      deltas.put("c" + index, encodeLong(index));
    }
    TestMutation mutation = new TestMutation(MutationType.INCREMENT, "row", deltas, "e1");
    assertThat(((Result.Applied) fixture.apply(mutation)).isDuplicate()).isFalse();
    fixture.apply(mutation.withIdempotencyKey("e2"));
    moveKeysTo(location);

    Result.Applied repeated = (Result.Applied) fixture.apply(mutation);

    assertThat(repeated.isDuplicate()).isTrue();
    assertThat(toText(repeated.values())).isEqualTo(String.join("", deltas.values()));
  }

  @Test
  void acceptsDifferentMutationAfterRetention() {
    fixture.setExpiry(Duration.ZERO, Duration.ofMinutes(1));
    fixture.apply(FIRST);
    fixture.simulation.runFor(Duration.ofMinutes(2));

    fixture.apply(increment("row", "cents", 8).withIdempotencyKey("e1"));

    assertThat(fixture.get("row")).isEqualTo(Map.of("cents", encodeLong(15)));
  }
}
