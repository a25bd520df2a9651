package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.LossBound;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Keyed puts during the repair of a loss. */
final class RepairReplayTest {
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  @AfterEach
  void closeStore() {
    fixture.closeAndAssertNoLeak();
  }

  /** The runs of one merge divide the rows and the keys. A delete stands in for the loss. */
  @Test
  void duplicatesRestoreARowThatIsLostWithoutItsKeysOnlyOnce() {
    long startMillis = advanceTime();
    advanceTime();
    fixture.apply(createPut("first", "a", "b"));
    advanceTime();
    fixture.apply(createPut("second", "a", "c"));
    fixture.apply(TestMutation.deleteRow("row"));
    long endMillis = advanceTime();
    advanceTime();
    fixture.apply(TestMutation.put("row", "c", "later"));
    acceptLoss(startMillis, endMillis);

    for (TestMutation repeat :
        List.of(
            createPut("first", "a", "b"),
            createPut("second", "a", "c"),
            createPut("first", "a", "b"))) {
      assertThat(((Result.Applied) fixture.apply(repeat)).isDuplicate()).isTrue();
    }

    assertThat(fixture.get("row")).isEqualTo(Map.of("a", "second", "b", "first", "c", "later"));
  }

  @Test
  void duplicateFromAfterTheWindowRevivesNoDeletedCell() {
    long endMillis = advanceTime();
    advanceTime();
    fixture.apply(createPut("deleted", "a"));
    fixture.apply(TestMutation.deleteRow("row"));
    acceptLoss(/* startMillis= */ 0, endMillis);

    fixture.apply(createPut("deleted", "a"));

    assertThat(fixture.get("row")).isEmpty();
  }

  @Test
  void unknownKeyChangesNoCellIfOneIsLater() {
    long endMillis = advanceTime();
    advanceTime();
    fixture.apply(TestMutation.put("row", "a", "later"));
    acceptLoss(/* startMillis= */ 0, endMillis);

    assertThat(fixture.apply(createPut("unknown", "a", "b"))).isInstanceOf(Result.Rejected.class);
    assertThat(fixture.get("row")).isEqualTo(Map.of("a", "later"));
  }

  @Test
  void keyWithoutAnEventTimeIsRefusedIfItsCellWouldExpireEarly() {
    fixture.setExpiry(Duration.ofHours(1), Duration.ofDays(1));
    acceptLoss(/* startMillis= */ 0, advanceTime());

    assertThat(fixture.apply(createPut("unknown", "a"))).isInstanceOf(Result.Rejected.class);
  }

  private static TestMutation createPut(String value, String... columns) {
    List<Step> steps =
        Stream.of(columns)
            .map(
                name ->
                    new Step(Kind.PUT, MutationView.NO_TIMESTAMP, toBytes(name), toBytes(value)))
            .toList();
    return TestMutation.of("row", new CompoundMutation(null, steps, false))
        .withIdempotencyKey(value);
  }

  private void acceptLoss(long startMillis, long endMillis) {
    fixture.flush();
    LossBound bound =
        LossBound.newBuilder()
            .setEventTimeMillis(endMillis)
            .setWindowStartMillis(startMillis)
            .setWindowEndMillis(endMillis)
            .setAcceptanceMillis(advanceTime())
            .build();
    fixture.store.setLostKeys(new LostKeys(bound, () -> true));
    advanceTime();
  }

  private long advanceTime() {
    fixture.simulation.runFor(Duration.ofSeconds(1));
    return fixture.process.getWallClockMillis();
  }
}
