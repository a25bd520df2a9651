package io.rowshard.runtime;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that polls its sockets between one generation of tasks and the next. Netty's own
 * queue runs newly added tasks at once, so work that resubmits itself in slices would starve I/O.
 */
final class IoLoop extends SingleThreadIoEventLoop {
  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> currentTasks = new ArrayList<>();
  private final Consumer<Throwable> failureHandler;
  private final SocketBuffers socketBuffers = new SocketBuffers(NettyNetwork.ALLOCATOR);
  private final InputDelays inputDelays = new InputDelays();
  private LongSupplier pollDelayNanos = () -> 0;
  private volatile @Nullable Thread sleepingThread;

  /**
   * Written before the loop looks for tasks and blocks, so it bounds the wait of any later task.
   */
  private volatile long nextTimerNanos = Long.MAX_VALUE;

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
    return !submittedTasks.isEmpty() || super.hasTasks();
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
      currentTasks.add(task);
    }
    for (int i = 0; i < currentTasks.size(); i++) {
      runGuarded(currentTasks.get(i));
    }
    currentTasks.clear();
    return eventCount;
  }

  private void sleepUntilTask(long timeoutNanos) {
    sleepingThread = Thread.currentThread();
    if (timeoutNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(timeoutNanos);
    }
    sleepingThread = null;
  }
}
