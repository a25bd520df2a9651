package io.rowshard.runtime;

import java.util.ArrayList;
import java.util.List;

/** Passes the tasks of one iteration of a loop to another loop, in order, with one wake-up. */
final class TaskBatcher {
  private final EventLoop source;
  private final EventLoop target;
  private List<Runnable> tasks = new ArrayList<>();

  TaskBatcher(EventLoop source, EventLoop target) {
    this.source = source;
    this.target = target;
  }

  /** Adds a task. Call this on the source loop. */
  void add(Runnable task) {
    if (tasks.isEmpty()) {
      source.execute(this::transferBatch);
    }
    tasks.add(task);
  }

  private void transferBatch() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>(batch.size());
    target.executeAll(batch);
  }
}
