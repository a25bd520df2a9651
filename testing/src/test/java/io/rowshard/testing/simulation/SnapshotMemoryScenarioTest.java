package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server keeps objects on its heap for each range of each snapshot. */
class SnapshotMemoryScenarioTest {
  private static final int SERVER_COUNT = 3;
  private static final long MEMORY_BYTES = 1 << 20;

  /** About the heap of a snapshot's range. A table's range takes more. */
  private static final long MIN_RANGE_HEAP_BYTES = 2 << 10;

  /** The default of {@code rangeMemoryBytes} assumes the least real heap, of 192 MiB. */
  private final Scenario scenario =
      new Scenario(
          1,
          Collections.nCopies(SERVER_COUNT, ""),
          server -> server.memoryBytes(MEMORY_BYTES).rangeMemoryBytes(MEMORY_BYTES));

  @Test
  void defaultBudgetIsAnEighthOfTheHeapAndMostSessionMemoryOfTheSurvivingServers() {
    Scenario defaults =
        new Scenario(
            1, Collections.nCopies(SERVER_COUNT, ""), server -> server.memoryBytes(384 << 20));
    List<byte[]> splitKeys = IntStream.range(1, 37_000).mapToObj(Ints::toByteArray).toList();

    assertThatThrownBy(
            () -> defaults.simulation.await(defaults.getAdmin().createTable("source", splitKeys)))
        .hasMessageContaining(
            "but %d are available", (SERVER_COUNT - 1) * ((32 << 20) + (384L << 20) / 5 * 3 / 4));
  }

  @Test
  void snapshotsAreRefusedBeforeTheirRangesExceedTheServersMemory() {
    assertThat(createSnapshots(scenario, 100)).isLessThan(SERVER_COUNT * MEMORY_BYTES);
  }

  @Test
  void snapshotsAreRefusedBeforeTheirRangesExceedTheDefaultBudget() {
    Scenario defaults =
        new Scenario(
            1, Collections.nCopies(SERVER_COUNT, ""), server -> server.memoryBytes(256 << 20));

    assertThat(createSnapshots(defaults, 1_600)).isLessThan((SERVER_COUNT - 1) * (24L << 20));
  }

  /** Requests 16 snapshots of a new table, and returns the least heap that all ranges take. */
  private static long createSnapshots(Scenario scenario, int rangeCount) {
    List<byte[]> splitKeys = IntStream.range(1, rangeCount).mapToObj(Ints::toByteArray).toList();
    scenario.simulation.await(scenario.getAdmin().createTable("source", splitKeys));

    for (int index = 0; index < 16; index++) {
      String name = "snapshot-" + index;
      Throwable failure =
          catchThrowable(
              () ->
                  scenario.simulation.await(
                      scenario.getAdmin().createSnapshot(name, List.of("source"))));
      if (failure != null) {
        assertThat(failure.getCause())
            .isInstanceOfSatisfying(
                RowshardException.class,
                cause -> assertThat(cause.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED));
      }
    }

    return MIN_RANGE_HEAP_BYTES * scenario.cluster.getMetadata().getRanges().size();
  }
}
