package io.rowshard.coordinator;

import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The event loop as one term sees it. Its callbacks stop when the term ends, and its monotonic
 * clock stops while this process is paused, so that a coordinator's own pause expires no timeout.
 */
final class TermLoop implements EventLoop {
  private final EventLoop loop;
  private final long maxStepNanos;
  private long lastReadingNanos;
  private long clockNanos = 1;
  private boolean closed;

  /** The caller reads the clock more often than {@code maxStepNanos}; a longer gap is a pause. */
  TermLoop(EventLoop loop, long maxStepNanos) {
    this.loop = loop;
    this.maxStepNanos = maxStepNanos;
    this.lastReadingNanos = loop.getMonotonicNanos();
  }

  void close() {
    closed = true;
  }

  @Override
  public long getMonotonicNanos() {
    long readingNanos = loop.getMonotonicNanos();
    clockNanos += Math.min(readingNanos - lastReadingNanos, maxStepNanos);
    lastReadingNanos = readingNanos;
    return clockNanos;
  }

  @Override
  public long getWallClockMillis() {
    return loop.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runIfOpen(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> runIfOpen(task));
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    return loop.submit(pool, task);
  }

  @Override
  public void abort(Throwable cause) {
    loop.abort(cause);
  }

  @Override
  public <T> void observe(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<IOException> onFailure) {
    loop.observe(
        future,
        value -> runIfOpen(() -> onSuccess.accept(value)),
        failure -> runIfOpen(() -> onFailure.accept(failure)));
  }

  private void runIfOpen(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
