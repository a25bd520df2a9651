package io.rowshard.runtime;

/** Runs a task once, in a later step, for all requests before its start. Confined to the loop. */
public final class CoalescedTask {
  private final EventLoop loop;
  private final Runnable step;
  private boolean isScheduled;

  public CoalescedTask(EventLoop loop, Runnable task) {
    this.loop = loop;
    step =
        () -> {
          isScheduled = false;
          task.run();
        };
  }

  public void requestRun() {
    if (!isScheduled) {
      isScheduled = true;
      loop.execute(step);
    }
  }
}
