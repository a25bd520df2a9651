package io.rowshard.runtime;

import java.util.concurrent.Executor;

/** Runs a task once, in a later step, for all requests before its start. Confined to the loop. */
public final class CoalescedTask {
  private final Executor executor;
  private final Runnable step;
  private boolean isScheduled;

  /** {@code executor} is the loop, or runs its tasks on the loop. */
  public CoalescedTask(Executor executor, Runnable task) {
    this.executor = executor;
    step =
        () -> {
          isScheduled = false;
          task.run();
        };
  }

  public void requestRun() {
    if (!isScheduled) {
      isScheduled = true;
      executor.execute(step);
    }
  }
}
