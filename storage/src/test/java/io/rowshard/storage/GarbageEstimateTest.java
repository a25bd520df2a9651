package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.proto.RunInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Garbage causes a merge however it is distributed among rows and columns, and nothing else does.
 */
class GarbageEstimateTest {
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));
  private final Random random = new Random(1);

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(strings = {"row delete", "column delete", "shorter value"})
  void fewLargeRowsAreRemovedAmongManySmallOnes(String change) {
    applyMutations(50_000, name -> put(name, "c", createValue(8)));
    applyMutations(10, name -> put("large" + name, "c", createValue(500_000)));
    fixture.flush();
    long liveBytes = fixture.store.getStoredBytes() - 10 * 500_000;

    applyMutations(
        10,
        name ->
            switch (change) {
              case "row delete" -> TestMutation.deleteRow("large" + name);
              case "column delete" -> createColumnDelete("large" + name, "c");
              default -> put("large" + name, "c", "");
            });

    assertStoredBytesBelow(2 * liveBytes);
  }

  @Test
  void deletesOfLargeColumnsAreFoundAmongManyPuts() {
    applyMutations(10, name -> put("row", name, createValue(500_000)));
    fixture.flush();

    applyMutations(10, name -> createColumnDelete("row", name));
    applyMutations(50_000, name -> put(name, "c", createValue(8)));

    assertStoredBytesBelow(2_000_000);
  }

  @Test
  void overwritesOfDifferentColumnsAddUp() {
    for (int column = 0; column < 8; column++) {
      putColumn(column);
    }
    fixture.flush();
    long liveBytes = fixture.store.getStoredBytes();

    for (int column = 1; column < 8; column++) {
      putColumn(column);
      assertStoredBytesBelow(liveBytes * 8 / 5);
    }
  }

  @Test
  void addedColumnsCauseNoMerge() {
    for (int column = 0; column < 5; column++) {
      putColumn(column);
      fixture.flush();
    }
    List<RunInfo> runs = fixture.store.getRuns();

    fixture.simulation.runFor(Duration.ofMinutes(5));

    assertThat(fixture.store.getRuns()).hasSize(5).isEqualTo(runs);
  }

  private void assertStoredBytesBelow(long limitBytes) {
    fixture.flush();
    fixture.compact();
    assertThat(fixture.store.getStoredBytes()).isLessThan(limitBytes);
  }

  private void putColumn(int column) {
    applyMutations(1_000, name -> put(name, "c" + column, createValue(500)));
  }

  private static TestMutation createColumnDelete(String rowKey, String column) {
    return new TestMutation(MutationType.DELETE, rowKey, new TreeMap<>(Map.of(column, "")), "");
  }

  private void applyMutations(int count, Function<String, TestMutation> mutationByName) {
    for (int index = 0; index < count; index++) {
      fixture.apply(mutationByName.apply(Integer.toString(index)));
    }
  }

  private String createValue(int byteCount) {
    byte[] value = new byte[byteCount];
    random.nextBytes(value);
    return TestMutation.toText(value);
  }
}
