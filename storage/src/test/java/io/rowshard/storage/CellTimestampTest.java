package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The cases of client timestamps and range deletes that {@link ModelTest} is too small for. */
class CellTimestampTest {
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  @AfterEach
  void closeStore() {
    fixture.closeAndAssertNoLeak();
  }

  @Test
  void runsStayUntilTheFutureCellThatTheyHideHasExpired() {
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofMinutes(1));
    long futureMillis = fixture.process.getWallClockMillis() + Duration.ofMinutes(10).toMillis();
    for (String rowKey : List.of("deleted", "kept", "overwritten")) {
      fixture.apply(put(rowKey, "c", futureMillis, "future"));
    }
    fixture.flush();
    fixture.apply(TestMutation.deleteRow("deleted"));
    fixture.apply(put("overwritten", "c", "present"));
    fixture.flush();
    fixture.flush();

    fixture.simulation.runFor(Duration.ofMinutes(5));
    fixture.compact();
    fixture.reopen(1, "", "");
    assertThat(fixture.scanAll()).isEqualTo(Map.of("kept", Map.of("c", "future")));

    fixture.simulation.runFor(Duration.ofMinutes(7));
    fixture.compact();
    assertThat(fixture.scanAll()).isEmpty();
    assertThat(fixture.store.getRuns())
        .singleElement()
        .matches(run -> run.getNewestTimestampMillis() == 0);
  }

  @Test
  void futureTimestampDoesNotAdvanceTheRangeClock() {
    long nowMillis = fixture.process.getWallClockMillis();
    fixture.apply(put("a", "c", nowMillis + 3_600_000, "future"));
    fixture.flush();
    fixture.reopen(1, "", "");

    fixture.apply(put("b", "c", "present"));
    fixture.apply(put("b", "c", nowMillis + 60_000, "later"));

    assertThat(fixture.get("b")).isEqualTo(Map.of("c", "later"));
  }

  /** A replay also holds the records of an unfinished flush, so it merges other versions. */
  @Test
  void replayedAppendDoesNotExtendAGuardedCellThatLost() {
    Map<String, Map<String, String>> expected = new TreeMap<>();
    for (int putCount = 1; putCount <= 20; putCount++) {
      fixture.apply(put("row" + putCount, "c", "overwritten"));
    }
    fixture.flush();
    for (int putCount = 1; putCount <= 20; putCount++) {
      String rowKey = "row" + putCount;
      fixture.apply(put(rowKey, "c", "current,"));
      for (int index = 0; index < putCount; index++) {
        fixture.apply(put(rowKey, "c", 1, "late,"));
      }
      fixture.apply(TestMutation.append(rowKey, "c", "suffix"));
      expected.put(rowKey, Map.of("c", "current,suffix"));
    }
    assertThat(fixture.scanAll()).isEqualTo(expected);

    fixture.store.close();
    fixture.store = fixture.simulation.await(fixture.open(1, "", "", List.of()));
    fixture.simulation.await(fixture.store.replay(fixture.redoRecords));

    assertThat(fixture.scanAll()).as("rows after the replay").isEqualTo(expected);
  }

  /** The losers do not fit in the memory of one load together. */
  @Test
  void appendFindsTheWinnerAmongLargeGuardedCells() {
    for (int timestampMillis = 3; timestampMillis > 0; timestampMillis--) {
      fixture.apply(
          put("row", "c", timestampMillis, String.valueOf(timestampMillis).repeat(9 << 20)));
      fixture.flush();
    }
    fixture.reopen(1, "", "");

    fixture.apply(TestMutation.append("row", "c", "end"));

    String value = fixture.get("row").getOrDefault("c", "");
    assertThat(value.substring(value.length() - 5)).isEqualTo("33end");
  }

  @Test
  void rangeDeleteCoversAtMostTheColumnLimit() {
    int columnCount = 2 * Limits.MAX_EVALUATED_COLUMN_COUNT;
    SortedMap<String, String> cells = new TreeMap<>();
    for (int index = 0; index < columnCount; index++) {
      cells.put("%05x".formatted(index), "");
    }
    fixture.apply(new TestMutation(MutationType.PUT, "row", cells, ""));
    fixture.flush();

    assertThat(deleteRange("", "")).isInstanceOf(Result.Rejected.class);
    assertThat(deleteRange("", "10001")).isInstanceOf(Result.Rejected.class);
    assertThat(deleteRange("", "10000")).isInstanceOf(Result.Applied.class);
    assertThat(deleteRange("10001", "")).isInstanceOf(Result.Applied.class);
    assertThat(fixture.get("row")).containsOnlyKeys("10000");
  }

  private Result deleteRange(String start, String end) {
    Step step =
        new Step(Kind.DELETE_RANGE, MutationView.NO_TIMESTAMP, toBytes(start), toBytes(end));
    return fixture.apply(TestMutation.of("row", new CompoundMutation(null, List.of(step), false)));
  }
}
