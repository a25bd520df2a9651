package io.rowshard.simulator;

import io.rowshard.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** A task that is due at a virtual time. Equal times run in scheduling order. */
final class Event implements Comparable<Event>, EventLoop.Timer {
  final long timeNanos;
  final @Nullable SimulatedProcess process;
  private final long sequence;
  private @Nullable Runnable task;

  Event(long timeNanos, long sequence, @Nullable SimulatedProcess process, Runnable task) {
    this.timeNanos = timeNanos;
    this.sequence = sequence;
    this.process = process;
    this.task = task;
  }

  @Override
  public void cancel() {
    task = null;
  }

  boolean isCancelled() {
    return task == null;
  }

  void run() {
    if (task != null) {
      task.run();
    }
  }

  @Override
  public int compareTo(Event other) {
    int order = Long.compare(timeNanos, other.timeNanos);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
