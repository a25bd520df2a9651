package io.rowshard.storage;

import static io.rowshard.storage.StoreFixture.formatCell;
import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.RangeStore.Result;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an append in a compound mutation, such as each one of the HBase adapter, logs. */
final class CompoundAppendTest {
  private static final String BASE = "b".repeat(10_000);

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  @AfterEach
  void closeStore() {
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheFirstAppendAfterAFlushLogsTheWholeCell(boolean returnsCells) {
    long futureMillis = fixture.process.getWallClockMillis() + 60_000;
    fixture.showsTimestamps = true;
    fixture.apply(TestMutation.put("row", "c", futureMillis, BASE));
    fixture.flush();
    fixture.redoRecords.clear();

    fixture.apply(createAppend("1", returnsCells));
    assertThat(getLastRecordBytes()).isGreaterThan(BASE.length());
    fixture.apply(createAppend("2", returnsCells));
    assertThat(getLastRecordBytes()).isLessThan(100);

    Map<String, String> expectedCells = Map.of("c", formatCell(BASE + "12", futureMillis + 2));
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
    fixture.reopen(1, "", "");
    fixture.simulation.await(fixture.store.replay(fixture.redoRecords));
    assertThat(fixture.get("row")).isEqualTo(expectedCells);
  }

  @Test
  void suffixNeedsNoCopyLimit() {
    fixture.apply(TestMutation.put("row", "c", BASE));

    assertThat(fixture.store.apply(createAppend("1", false).encode(), Unpooled.buffer(), 100))
        .isInstanceOf(Result.Applied.class);
  }

  @Test
  void cellLimitCountsTheBytesThatAreNotLogged() {
    fixture.apply(TestMutation.put("row", "c", "b".repeat(Limits.MAX_CELL_BYTES - 1)));

    assertThat(fixture.apply(createAppend("12", false))).isInstanceOf(Result.Rejected.class);
    assertThat(fixture.apply(createAppend("1", false))).isInstanceOf(Result.Applied.class);
  }

  private int getLastRecordBytes() {
    return Iterables.getLast(fixture.redoRecords).readableBytes();
  }

  private static TestMutation createAppend(String suffix, boolean returnsCells) {
    Step step = new Step(Kind.APPEND, MutationView.NO_TIMESTAMP, toBytes("c"), toBytes(suffix));
    return TestMutation.of(
        "row",
        new CompoundMutation(
            null,
            List.of(step),
            returnsCells,
            /* usesDeleteMarkers= */ false,
            /* keepsFutureTimestamps= */ true));
  }
}
