package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One incarnation of a program: its event loop, and its views of the network and the disk. After it
 * ends, none of its tasks, timers or handlers run and none of its futures complete.
 *
 * <p>A background task runs without interleaving, after a random delay, so it must not wait for
 * another task. Its future completes once the latency of its disk operations has passed.
 */
public final class SimulatedProcess implements EventLoop {
  private static final long MAX_EXECUTE_DELAY_NANOS = 20_000;
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final SimulatedMachine machine;
  private final Simulation simulation;
  private final SplittableRandom schedulingRandom;
  private final SplittableRandom programRandom;
  private final long monotonicOriginNanos;
  private final ProcessNetwork network;
  private final ProcessDisk disk;
  private final Queue<Event> deferredEvents = new ArrayDeque<>(0);
  private Consumer<Throwable> abortHandler;
  private long lastExecuteNanos;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isInBackgroundTask;

  SimulatedProcess(SimulatedMachine machine, SplittableRandom random) {
    Simulation simulation = machine.simulation;
    this.machine = machine;
    this.simulation = simulation;
    this.schedulingRandom = random;
    this.programRandom = random.split();
    this.monotonicOriginNanos = random.nextLong(1, 1L << 50);
    this.abortHandler = cause -> simulation.fail(machine + " aborted: " + cause, cause);
    this.network = new ProcessNetwork(this, simulation.getNetwork());
    this.disk = new ProcessDisk(this, machine.getDisk());
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public Network getNetwork() {
    return network;
  }

  public Disk getDisk() {
    return disk;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns the buffers from this process's allocator that it has neither released nor sent. */
  public long getLiveBufferCount() {
    return network.getAllocator().getLiveBufferCount();
  }

  public int getOpenFileCount() {
    return disk.getOpenFileCount();
  }

  /** Replaces the default reaction to {@link #abort}, which fails the simulation. */
  public void setAbortHandler(Consumer<Throwable> handler) {
    abortHandler = handler;
  }

  /** Ends the process as SIGKILL does: its connections close, and unsynced data survives. */
  public void kill() {
    if (isAlive) {
      isAlive = false;
      deferredEvents.clear();
      simulation.removeEvents(this);
      network.closeAll();
    }
  }

  /** Suspends the loop and the background tasks as SIGSTOP does. The clocks keep running. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    if (!deferredEvents.isEmpty()) {
      simulation.scheduleAt(simulation.getNowNanos(), this, () -> {});
    }
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + simulation.getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return machine.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    checkOnLoop();
    return programRandom;
  }

  @Override
  public void execute(Runnable task) {
    long nowNanos = simulation.getNowNanos();
    if (lastExecuteNanos <= nowNanos) {
      lastExecuteNanos = nowNanos + schedulingRandom.nextLong(MAX_EXECUTE_DELAY_NANOS);
    }
    simulation.scheduleAt(lastExecuteNanos, this, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    checkOnLoop();
    return scheduleAfter(Math.min(delayNanos, MAX_DELAY_NANOS), task);
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    checkOnLoop();
    CompletableFuture<T> future = new CompletableFuture<>();
    long delayNanos = drawQueueDelayNanos(pool) + machine.getDisk().drawStallNanos();
    scheduleAfter(delayNanos, () -> runBackgroundTask(task, future));
    return future;
  }

  @Override
  public void abort(Throwable cause) {
    if (isAlive) {
      kill();
      abortHandler.accept(cause);
    }
  }

  ProcessNetwork getProcessNetwork() {
    return network;
  }

  void checkOnLoop() {
    checkState(
        !isInBackgroundTask || !isAlive,
        "a background task called a method that is confined to the loop");
  }

  /** Runs {@code event} after those that a pause deferred, or defers it too. */
  void dispatch(Event event) {
    if (!isAlive) {
      return;
    }
    deferredEvents.add(event);
    simulation.traceHost(machine.getHost());
    while (!isPaused && !deferredEvents.isEmpty()) {
      try {
        deferredEvents.remove().run();
      } catch (RuntimeException | Error e) {
        abort(e);
      }
    }
  }

  private Event scheduleAfter(long delayNanos, Runnable task) {
    return simulation.scheduleAt(simulation.getNowNanos() + delayNanos, this, task);
  }

  private <T> void runBackgroundTask(Callable<T> task, CompletableFuture<T> future) {
    Runnable completion;
    disk.takeElapsedNanos();
    isInBackgroundTask = true;
    try {
      T result = task.call();
      completion = () -> future.complete(result);
    } catch (Exception | Error e) {
      completion = () -> future.completeExceptionally(e);
    } finally {
      isInBackgroundTask = false;
    }
    scheduleAfter(disk.takeElapsedNanos() + schedulingRandom.nextLong(50_000), completion);
  }

  /** Draws from a long-tailed distribution, so that tasks overtake each other. */
  private long drawQueueDelayNanos(Pool pool) {
    long typicalNanos =
        switch (pool) {
          case LOG -> 100_000;
          case READ -> 400_000;
          case FLUSH -> 1_000_000;
          case COMPACTION -> 4_000_000;
        };
    return schedulingRandom.nextLong(typicalNanos * (schedulingRandom.nextInt(20) == 0 ? 20 : 1));
  }
}
