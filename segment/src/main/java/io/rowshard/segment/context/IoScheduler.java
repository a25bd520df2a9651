package io.rowshard.segment.context;

import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.EventLoop.Pool;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the I/O that a holder does for all owners. Foreground operations start at once. Background
 * operations share, by the weights of their classes, what the {@link BackgroundRate} permits.
 *
 * <p>Callers keep few requests in flight, so a request that waits here also holds back the network
 * traffic and the computation behind it.
 */
public final class IoScheduler {
  /** The classes of background work. Each busy class gets a share in proportion to its weight. */
  public enum IoClass {
    /** The pages of a closed log, and the flushes of its records. */
    REPLAY(32),
    FLUSH(16),
    REPAIR(4),
    MERGE(3),
    /** Scrubbing, and the pre-writing of log replicas. */
    MAINTENANCE(1);

    private final int weight;

    IoClass(int weight) {
      this.weight = weight;
    }
  }

  /** The cost of an operation that transfers less. */
  public static final long MIN_COST_BYTES = 32 << 10;

  private record Operation(long costBytes, Supplier<CompletableFuture<?>> starter) {}

  private static final class ClassQueue {
    final IoClass ioClass;
    final ArrayDeque<Operation> operations = new ArrayDeque<>();

    /** The virtual time at which the next operation starts, as in start-time fair queueing. */
    long startTag;

    ClassQueue(IoClass ioClass) {
      this.ioClass = ioClass;
    }
  }

  private final EventLoop loop;
  private final BackgroundRate rate;
  private final ReadWindow readWindow;
  private final Map<IoClass, ClassQueue> queues = new EnumMap<>(IoClass.class);

  /** Foreground and background operations, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<CompletableFuture<?>> runningOperations =
      new Long2ObjectLinkedOpenHashMap<>();

  /** When the first of {@link #runningOperations} became the first. */
  private long oldestSinceNanos;

  private long nextOperationId;
  private long virtualTime;
  private long runningBackgroundBytes;
  private boolean isDispatching;
  private boolean isTimerScheduled;
  private boolean isMeasuringLoopDelay;

  IoScheduler(EventLoop loop) {
    this.loop = loop;
    this.rate = new BackgroundRate(loop.getMonotonicNanos());
    readWindow = new ReadWindow(loop, rate::getReadWindowBytes);
  }

  /** Runs the blocking {@code task} now: an append, a fence, or a short read. */
  public <T> CompletableFuture<T> submitForeground(Pool pool, Callable<T> task) {
    return trackOperation(loop.submit(pool, task));
  }

  /** Runs the blocking {@code task}, a read that a client waits for, in its turn. */
  public <T> CompletableFuture<T> submitRead(int byteCount, Callable<T> task) {
    if (byteCount <= ReadWindow.MAX_SMALL_READ_BYTES) {
      return submitForeground(Pool.DISK_READ, task);
    }
    measureLoopDelay();
    return readWindow.scheduleRead(byteCount, () -> submitForeground(Pool.DISK_READ, task));
  }

  /** Runs the blocking {@code task}, which transfers about {@code byteCount} bytes, in its turn. */
  public <T> CompletableFuture<T> submit(IoClass ioClass, long byteCount, Callable<T> task) {
    return schedule(ioClass, byteCount, () -> loop.submit(Pool.REPLICA, task));
  }

  /**
   * Calls {@code operation} on the loop in its turn, possibly during this call. The operation must
   * not wait for another background operation. If it fails at once, it costs nothing.
   */
  public <T> CompletableFuture<T> schedule(
      IoClass ioClass, long byteCount, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    ClassQueue queue = queues.computeIfAbsent(ioClass, ClassQueue::new);
    queue.startTag = Math.max(queue.startTag, virtualTime);
    queue.operations.addLast(
        new Operation(
            Math.max(MIN_COST_BYTES, byteCount),
            () -> {
              CompletableFuture<T> started = operation.get();
              loop.observe(started, result::complete, result::completeExceptionally);
              return started;
            }));
    dispatchOperations();
    return result;
  }

  /** Returns whether no background operation is running or waiting. */
  public boolean isBackgroundIdle() {
    return runningBackgroundBytes == 0 && findNextQueue() == null;
  }

  /** Completes when the oldest running operation has ended in any way, or now if there is none. */
  public CompletableFuture<?> awaitProgress() {
    return runningOperations.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : runningOperations.get(runningOperations.firstLongKey()).handle((value, failure) -> null);
  }

  /**
   * Returns for how long the oldest running operation has been the oldest, or 0. Unlike its age,
   * this excludes its wait behind other operations on a busy disk.
   */
  public long getOldestOperationNanos() {
    return runningOperations.isEmpty() ? 0 : loop.getMonotonicNanos() - oldestSinceNanos;
  }

  /** Reports the time that the local disk or the local network took for an append of any log. */
  public void recordAppendDelay(long delayNanos) {
    rate.recordDelay(delayNanos, loop.getMonotonicNanos());
  }

  /** Reports bytes that are appended to a local log replica. */
  public void recordLogBytes(long byteCount) {
    rate.recordLogBytes(byteCount);
  }

  /** Returns whether delayed appends have recently reduced background work to its minimum. */
  public boolean isCongested() {
    return rate.isCongested(loop.getMonotonicNanos());
  }

  /** Returns the current limit of all background operations together. */
  public double getBytesPerSecond() {
    return rate.getBytesPerSecond();
  }

  private void dispatchOperations() {
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    ClassQueue queue;
    while (runningBackgroundBytes < rate.getWindowBytes() && (queue = findNextQueue()) != null) {
      long delayNanos = rate.getDelayNanos(loop.getMonotonicNanos());
      if (delayNanos > 0) {
        scheduleDispatch(delayNanos);
        break;
      }
      startOperation(queue);
    }
    isDispatching = false;
    measureLoopDelay();
  }

  private void measureLoopDelay() {
    if (!isMeasuringLoopDelay) {
      isMeasuringLoopDelay = true;
      long startNanos = loop.getMonotonicNanos();
      loop.execute(
          () -> {
            isMeasuringLoopDelay = false;
            rate.recordLoopDelay(loop.getMonotonicNanos() - startNanos);
          });
    }
  }

  private void scheduleDispatch(long delayNanos) {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      loop.schedule(
          delayNanos,
          () -> {
            isTimerScheduled = false;
            dispatchOperations();
          });
    }
  }

  private @Nullable ClassQueue findNextQueue() {
    ClassQueue next = null;
    for (ClassQueue queue : queues.values()) {
      if (!queue.operations.isEmpty() && (next == null || queue.startTag < next.startTag)) {
        next = queue;
      }
    }
    return next;
  }

  private void startOperation(ClassQueue queue) {
    Operation operation = queue.operations.removeFirst();
    CompletableFuture<?> started = operation.starter.get();
    if (started.isCompletedExceptionally()) {
      return;
    }
    virtualTime = queue.startTag;
    queue.startTag += operation.costBytes / queue.ioClass.weight;
    rate.charge(operation.costBytes);
    runningBackgroundBytes += operation.costBytes;
    observeEnd(
        trackOperation(started),
        () -> {
          runningBackgroundBytes -= operation.costBytes;
          dispatchOperations();
        });
  }

  private <T> CompletableFuture<T> trackOperation(CompletableFuture<T> operation) {
    long operationId = nextOperationId++;
    if (runningOperations.isEmpty()) {
      oldestSinceNanos = loop.getMonotonicNanos();
    }
    runningOperations.put(operationId, operation);
    observeEnd(
        operation,
        () -> {
          if (runningOperations.firstLongKey() == operationId) {
            oldestSinceNanos = loop.getMonotonicNanos();
          }
          runningOperations.remove(operationId);
        });
    return operation;
  }

  private void observeEnd(CompletableFuture<?> operation, Runnable onEnd) {
    loop.observe(operation, value -> onEnd.run(), failure -> onEnd.run());
  }
}
