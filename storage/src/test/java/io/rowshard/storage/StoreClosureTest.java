package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.client.MutationView;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Closes a store after each event of each kind of task. Nothing may abort, hang or leak. */
class StoreClosureTest {
  private static final int ROW_COUNT = 12;
  private static final String LARGE_ROW = "large";

  private enum Task {
    LOAD,
    GET,
    SCAN,
    SPLIT_KEY,
    FLUSH_AND_COMPACTION
  }

  @ParameterizedTest
  @EnumSource
  void taskEndsAfterClosureAtAnyStep(Task task) {
    int eventCount = 0;
    while (closeDuringTask(task, eventCount)) {
      eventCount++;
    }
    assertThat(eventCount).as("the closures that interrupted the task").isPositive();
  }

  /** Returns whether the task was still running after {@code eventCount} events. */
  private static boolean closeDuringTask(Task task, int eventCount) {
    StoreFixture fixture = createStore();
    CompletableFuture<?> result = startTask(task, fixture);
    AtomicInteger checkCount = new AtomicInteger();
    fixture.simulation.runUntil(
        () -> result.isDone() || checkCount.getAndIncrement() == eventCount);
    boolean wasRunning = !result.isDone();

    fixture.closeAndAssertNoLeak();

    if (task != Task.FLUSH_AND_COMPACTION) { // An unfinished flush never completes.
      assertThat(result).isDone();
    }
    Throwable failure = result.handle((value, wrapper) -> wrapper).getNow(null);
    if (failure != null) {
      assertThat(failure).hasRootCauseInstanceOf(IOException.class);
    }
    return wasRunning;
  }

  /**
   * Stores counters in two runs, the odd ones in the memtable too, and a large row in all three.
   */
  private static StoreFixture createStore() {
    StoreFixture fixture =
        new StoreFixture(
            1, StoreFixture.createSmallConfig(0).loadBytes(1 << 20).readAheadStepBytes(1).build());
    for (int layer = 0; layer < 3; layer++) {
      for (int row = layer / 2; row < ROW_COUNT; row += 1 + layer / 2) {
        fixture.apply(put("row" + row, "n", encodeLong(row)));
      }
      fixture.apply(put(LARGE_ROW, "c" + layer, "x".repeat(3_000)));
      if (layer < 2) {
        fixture.flush();
      }
    }
    return fixture;
  }

  private static CompletableFuture<?> startTask(Task task, StoreFixture fixture) {
    RangeStore store = fixture.store;
    return switch (task) {
      case LOAD -> {
        List<MutationView> increments =
            IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> increment("row" + row, "n", 1).encode())
                .toList();
        RangeStore.Load load = store.startLoad(TestMutation.createBatch(increments));
        yield load.getCompletion().thenRun(load::close);
      }
      case GET -> fixture.getAsync(LARGE_ROW);
      case SCAN -> fixture.scanAsync("", "", ROW_COUNT, 1 << 20);
      case SPLIT_KEY -> store.findSplitKey();
      case FLUSH_AND_COMPACTION ->
          store.flush(new byte[0]).thenCompose(flushed -> store.awaitCompactions());
    };
  }
}
