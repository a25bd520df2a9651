package io.rowshard.runtime;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that polls its sockets between one generation of tasks and the next. Netty's own
 * queue runs newly added tasks at once, so work that resubmits itself in slices would starve I/O.
 *
 * <p>With a relay, one generation holds all client requests that have arrived during the previous
 * one, which takes hundreds of milliseconds on a saturated machine. Each step of a commit or a
 * recovery would wait that long. Such a loop therefore also serves its own sockets and the results
 * of background tasks within a generation. Timers and other tasks keep their turn.
 */
final class IoLoop extends SingleThreadIoEventLoop {
  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final List<Runnable> currentTasks = new ArrayList<>();
  private final Consumer<Throwable> failureHandler;
  private final SocketBuffers socketBuffers = new SocketBuffers(NettyNetwork.ALLOCATOR);
  private final InputDelays inputDelays = new InputDelays();
  private LongSupplier pollDelayNanos = () -> 0;
  private volatile boolean pollsWithinGeneration;
  private volatile @Nullable Thread sleepingThread;

  /**
   * Written before the loop looks for tasks and blocks, so it bounds the wait of any later task.
   */
  private volatile long nextTimerNanos = Long.MAX_VALUE;

  /** One queue entry for many tasks, since each entry from another core is a cache miss. */
  private record TaskBatch(List<Runnable> tasks) implements Runnable {
    @Override
    public void run() {
      tasks.forEach(Runnable::run);
    }
  }

  IoLoop(String threadName, IoHandlerFactory handlerFactory, Consumer<Throwable> failureHandler) {
    super(null, new DefaultThreadFactory(threadName, true), handlerFactory);
    this.failureHandler = failureHandler;
  }

  /** Starts the thread, which Netty otherwise defers until its own first task. */
  void start() {
    execute(() -> {});
  }

  /**
   * Runs {@code task} after the next poll of the sockets, and wakes the loop unless a timer does so
   * within {@code maxDelayNanos}. Thread-safe.
   */
  void executeAfterIo(Runnable task, long maxDelayNanos) {
    if (isShuttingDown()) {
      return;
    }
    submittedTasks.add(task);
    wakeWithin(maxDelayNanos);
  }

  /** As {@link #executeAfterIo}, for consecutive tasks. Takes ownership of the list. */
  void executeAllAfterIo(List<Runnable> tasks) {
    if (!isShuttingDown()) {
      submittedTasks.add(new TaskBatch(tasks));
      wakeWithin(0);
    }
  }

  /** Runs the announcement of a background task's result. Thread-safe. */
  void executeCompletion(Runnable completion) {
    if (!pollsWithinGeneration) {
      executeAfterIo(completion, 0);
    } else if (!isShuttingDown()) {
      completions.add(completion);
      wakeWithin(0);
    }
  }

  void enablePollsWithinGeneration() {
    pollsWithinGeneration = true;
  }

  private void wakeWithin(long maxDelayNanos) {
    if (!inEventLoop()
        && (maxDelayNanos == 0 || nextTimerNanos - ticker().nanoTime() > maxDelayNanos)) {
      Thread sleeping = sleepingThread;
      if (sleeping != null) {
        LockSupport.unpark(sleeping);
      } else {
        wakeup(false);
      }
    }
  }

  /**
   * Makes the loop sleep instead of polling while {@code delayNanos} is positive. Tasks still run
   * at once. Call this on the loop.
   */
  void setPollDelay(LongSupplier delayNanos) {
    pollDelayNanos = delayNanos;
  }

  SocketBuffers getSocketBuffers() {
    return socketBuffers;
  }

  InputDelays getInputDelays() {
    return inputDelays;
  }

  /** Runs {@code task} now and reports any exception to the failure handler. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  /** Netty only logs an error and ends its thread, so the process would continue without I/O. */
  @Override
  protected void run() {
    while (true) {
      try {
        super.run();
        socketBuffers.release();
        return;
      } catch (Throwable failure) {
        failureHandler.accept(failure);
      }
    }
  }

  @Override
  protected boolean hasTasks() {
    return !submittedTasks.isEmpty()
        || !completions.isEmpty()
        || !currentTasks.isEmpty()
        || super.hasTasks();
  }

  @Override
  protected int runIo() {
    long delayNanos = pollDelayNanos.getAsLong();
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    nextTimerNanos = deadlineNanos < 0 || delayNanos > 0 ? Long.MAX_VALUE : deadlineNanos;
    if (delayNanos > 0) {
      sleepUntilTask(delayNanos);
      delayNanos = pollDelayNanos.getAsLong();
    } else if (deadlineNanos >= 0 && inputDelays.getMaxDelayNanos() > 0) {
      // Input that can wait for the next timer shares its wake-up.
      long timerDelayNanos = deadlineNanos - ticker().nanoTime();
      if (timerDelayNanos <= inputDelays.getMaxDelayNanos()) {
        sleepUntilTask(timerDelayNanos);
      }
    }
    int eventCount = delayNanos > 0 ? 0 : super.runIo();
    // A task leaves the queue only after the list has grown, so an OutOfMemoryError loses none.
    for (Runnable task; (task = submittedTasks.peek()) != null; submittedTasks.remove()) {
      if (task instanceof TaskBatch batch) {
        currentTasks.addAll(batch.tasks);
      } else {
        currentTasks.add(task);
      }
    }
    runCompletions();
    runGeneration();
    return eventCount;
  }

  private void runGeneration() {
    long pollNanos = ticker().nanoTime() + POLL_INTERVAL_NANOS;
    for (int i = 0; i < currentTasks.size(); i++) {
      if (pollsWithinGeneration && ticker().nanoTime() - pollNanos >= 0) {
        runGuarded(super::runIo); // It does not block while currentTasks has elements.
        runCompletions();
        pollNanos = ticker().nanoTime() + POLL_INTERVAL_NANOS;
      }
      runGuarded(currentTasks.get(i));
    }
    currentTasks.clear();
  }

  /** Runs only those that are queued now, so that a chain of short tasks starves nothing. */
  private void runCompletions() {
    for (int count = completions.size(); count > 0; count--) {
      runGuarded(completions.remove());
    }
  }

  private void sleepUntilTask(long timeoutNanos) {
    sleepingThread = Thread.currentThread();
    if (timeoutNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(timeoutNanos);
    }
    sleepingThread = null;
  }
}
