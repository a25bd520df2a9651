package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a program: its event loop, and its views of the network and the disk. After it
 * ends, none of its tasks, timers or handlers run and none of its futures complete.
 *
 * <p>A background task runs without interleaving, after a random delay, so it must not wait for
 * another task. Its future completes after the time of its work and its disk operations.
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
  private final StepScheduler steps;
  private Consumer<Throwable> abortHandler;
  private long lastExecuteNanos;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isInBackgroundTask;
  private @Nullable Pool hungPool;

  /** Keeps what a blocked thread would reference. */
  private final List<Object> hungTasks = new ArrayList<>();

  SimulatedProcess(SimulatedMachine machine, SplittableRandom random) {
    Simulation simulation = machine.simulation;
    this.machine = machine;
    this.simulation = simulation;
    this.schedulingRandom = random;
    this.programRandom = random.split();
    this.monotonicOriginNanos = random.nextLong(1, 1L << 50);
    this.abortHandler = cause -> simulation.fail(machine + " aborted: " + cause, cause);
    this.steps = new StepScheduler(this, machine);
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
      steps.discardEvents();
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
    steps.scheduleWakeUp();
  }

  /** Until the next call, no task that is submitted to {@code pool} will ever complete. */
  public void setHungPool(@Nullable Pool pool) {
    hungPool = pool;
  }

  public int getHungTaskCount() {
    return hungTasks.size();
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return machine.getWallClockMillis(getNowNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    checkOnLoop();
    return programRandom;
  }

  @Override
  public void execute(Runnable task) {
    long nowNanos = getNowNanos();
    if (lastExecuteNanos <= nowNanos) {
      lastExecuteNanos =
          nowNanos
              + schedulingRandom.nextLong(
                  MAX_EXECUTE_DELAY_NANOS + machine.getExtraTaskDelayNanos());
    }
    simulation.scheduleAt(lastExecuteNanos, this, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    checkOnLoop();
    return simulation.scheduleAt(getNowNanos() + Math.min(delayNanos, MAX_DELAY_NANOS), this, task);
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    checkOnLoop();
    CompletableFuture<T> future = new CompletableFuture<>();
    if (pool == hungPool) {
      hungTasks.add(List.of(task, future));
      return future;
    }
    long delayNanos = drawQueueDelayNanos(pool) + machine.getDisk().drawStallNanos();
    simulation.scheduleAt(
        getNowNanos() + delayNanos, null, () -> runOffLoop(() -> runBackgroundTask(task, future)));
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

  /** Returns the simulation's time as the loop sees it, which includes the loop's own work. */
  long getNowNanos() {
    return steps.getNowNanos();
  }

  void chargeReceivedFrame(int frameBytes) {
    steps.spendTime(machine.getReceiveNanos(frameBytes));
  }

  void dispatch(Event event) {
    if (isAlive) {
      steps.addEvent(event);
    }
  }

  /** Runs {@code task} as another thread would: a pause delays it, but a busy loop does not. */
  void runOffLoop(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (isPaused) {
      execute(() -> simulation.schedule(Duration.ZERO, () -> runOffLoop(task)));
    } else if (machine.getCpuResumeNanos() > simulation.getNowNanos()) {
      simulation.scheduleAt(machine.getCpuResumeNanos(), null, () -> runOffLoop(task));
    } else {
      simulation.traceHost(machine.getHost());
      task.run();
    }
  }

  private <T> void runBackgroundTask(Callable<T> task, CompletableFuture<T> future) {
    Runnable completion;
    disk.takeElapsedNanos();
    long startWorkCount = simulation.getWorkCount();
    isInBackgroundTask = true;
    try {
      T result = task.call();
      completion = () -> future.complete(result);
    } catch (Exception | Error e) {
      completion = () -> future.completeExceptionally(e);
    } finally {
      isInBackgroundTask = false;
    }
    long elapsedNanos =
        machine.toCpuNanos(simulation.getWorkCount() - startWorkCount)
            + disk.takeElapsedNanos()
            + schedulingRandom.nextLong(50_000);
    simulation.scheduleAt(simulation.getNowNanos() + elapsedNanos, this, completion);
  }

  /** Draws from a long-tailed distribution, so that tasks overtake each other. */
  private long drawQueueDelayNanos(Pool pool) {
    long typicalNanos =
        switch (pool) {
          case LOG -> 100_000;
          case DISK_READ, READ -> 400_000;
          case REPLICA, DELETE, FLUSH -> 1_000_000;
          case COMPACTION, BACKUP -> 4_000_000;
        };
    return schedulingRandom.nextLong(typicalNanos * (schedulingRandom.nextInt(20) == 0 ? 20 : 1));
  }
}
