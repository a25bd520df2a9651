package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DeliveryBatcherTest {
  private final NettyRuntime runtime = NettyRuntime.create("test", failure -> {});
  private final EventLoop loop = runtime.getEventLoop();
  private final List<Runnable> releasedTasks = new ArrayList<>();
  private final DeliveryBatcher batcher = new DeliveryBatcher(loop, releasedTasks::add);
  private final DeliveryBatcher.Source source = batcher.createSource();

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void batchIsDueFromItsReleaseTimeUntilItsDeliveriesHaveRun() throws Exception {
    List<Boolean> states = runtime.call(this::recordDueStates);
    assertThat(states).containsExactly(false, true, true, true, false);
  }

  private List<Boolean> recordDueStates() {
    List<Boolean> states = new ArrayList<>();
    source.deliverWithin(DAYS.toNanos(365), loop.getMonotonicNanos(), () -> {});
    states.add(batcher.hasDueBatch());

    // The release time has passed, but the timer cannot run during this task.
    source.deliverWithin(1, /* nowNanos= */ 0, () -> states.add(batcher.hasDueBatch()));
    states.add(batcher.hasDueBatch());

    source.deliverNow(() -> {});
    states.add(batcher.hasDueBatch());
    releasedTasks.forEach(Runnable::run);
    states.add(batcher.hasDueBatch());
    return states;
  }
}
