package io.rowshard.server;

import io.rowshard.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A simulated event loop on which a test decides how long each piece of work takes. */
public final class BusyLoop implements EventLoop {
  private final EventLoop delegate;
  private long busyNanos;

  public BusyLoop(EventLoop delegate) {
    this.delegate = delegate;
  }

  /** Advances the monotonic clock within the current task. Timers are not affected. */
  public void spendTime(long nanos) {
    busyNanos += nanos;
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos() + busyNanos;
  }

  @Override
  public long getWallClockMillis() {
    return delegate.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public EventLoop.Timer schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, task);
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    return delegate.submit(pool, task);
  }

  @Override
  public void abort(Throwable cause) {
    delegate.abort(cause);
  }
}
