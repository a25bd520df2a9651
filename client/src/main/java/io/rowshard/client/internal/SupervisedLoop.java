package io.rowshard.client.internal;

import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that restarts its clients after an unexpected exception, such as an {@link
 * OutOfMemoryError} that the application caused.
 *
 * <p>The exception may have interrupted any update, so nothing may run on the state that it left.
 * {@link #abort} therefore ends the current <em>generation</em>: its tasks, timers, continuations
 * and connections are discarded. The next generation begins with a call of each restart listener.
 */
public final class SupervisedLoop implements EventLoop {
  private static final int HEAP_PROBE_BYTES = 256 << 10;

  private final EventLoop parent;
  private final Consumer<Runnable> restartScheduler = this::scheduleRestart;
  private final Runnable restartTask = this::restartListeners;

  /** Guarded by itself. */
  private final Set<Consumer<Throwable>> restartListeners = new LinkedHashSet<>();

  private final Set<Runnable> connectionClosers = new LinkedHashSet<>();

  /** Written only on the loop. */
  private volatile int generation;

  /** Set from the end of one generation to the start of the next. */
  private @Nullable Throwable abortCause;

  private @Nullable Timer restartTimer;

  /** Creates a loop. {@code parent} must pass each of its own aborts to {@link #abort}. */
  public SupervisedLoop(EventLoop parent) {
    this.parent = parent;
    AllocationRetrier.runWithRetries(unused -> {}, this); // Loads the class while that is possible.
  }

  /** Adds a listener, which gets the cause of each restart on the loop. Thread-safe. */
  public void addRestartListener(Consumer<Throwable> listener) {
    synchronized (restartListeners) {
      restartListeners.add(listener);
    }
  }

  /** Thread-safe. */
  public void removeRestartListener(Consumer<Throwable> listener) {
    synchronized (restartListeners) {
      restartListeners.remove(listener);
    }
  }

  /** Ends the generation. Blocks while the heap is too full to schedule the restart. */
  @Override
  public void abort(Throwable cause) {
    if (abortCause == null) {
      abortCause = cause;
    }
    AllocationRetrier.runWithRetries(restartScheduler, restartTask);
  }

  @Override
  public long getMonotonicNanos() {
    return parent.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return parent.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return parent.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    parent.execute(bindToGeneration(task));
  }

  @Override
  public void executeWithin(long maxDelayNanos, Runnable task) {
    parent.executeWithin(maxDelayNanos, bindToGeneration(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return parent.schedule(delayNanos, bindToGeneration(task));
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    return parent.submit(pool, task);
  }

  @Override
  public <T> void observe(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<IOException> onFailure) {
    EventLoop.super.observe(future, bindToGeneration(onSuccess), bindToGeneration(onFailure));
  }

  int getGeneration() {
    return generation;
  }

  boolean isRunning(int ownGeneration) {
    return ownGeneration == generation && abortCause == null;
  }

  /** Returns the actions that close the generation's open connections. */
  Set<Runnable> getConnectionClosers() {
    return connectionClosers;
  }

  private Runnable bindToGeneration(Runnable task) {
    int ownGeneration = generation;
    return () -> {
      if (isRunning(ownGeneration)) {
        task.run();
      }
    };
  }

  private <T> Consumer<T> bindToGeneration(Consumer<T> continuation) {
    int ownGeneration = generation;
    return value -> {
      if (isRunning(ownGeneration)) {
        continuation.accept(value);
      }
    };
  }

  /** Replaces an earlier timer, which the same shortage may have removed from its queue. */
  private void scheduleRestart(Runnable task) {
    if (restartTimer != null) {
      restartTimer.cancel();
    }
    restartTimer = parent.schedule(AllocationRetrier.RETRY_DELAY_NANOS, task);
  }

  @SuppressWarnings({
    "NonAtomicVolatileUpdate", // Only the loop writes the generation.
    "ReachabilityFenceUsage" // The fence keeps the allocation, and protects no later statement.
  })
  private void restartListeners() {
    Throwable cause = abortCause;
    if (cause == null) {
      return;
    }
    // A class whose initializer fails is unusable for good, so no code runs in a heap that is full.
    Reference.reachabilityFence(new byte[HEAP_PROBE_BYTES]);
    List.copyOf(connectionClosers).forEach(Runnable::run);
    generation++;
    abortCause = null;
    // A listener that is added after this copy belongs to the new generation.
    List<Consumer<Throwable>> listeners;
    synchronized (restartListeners) {
      listeners = List.copyOf(restartListeners);
    }
    for (Consumer<Throwable> listener : listeners) {
      try {
        listener.accept(cause);
      } catch (RuntimeException e) {
        abort(e); // A defect in one client must not keep the others' writes from expiring.
      }
    }
  }
}
