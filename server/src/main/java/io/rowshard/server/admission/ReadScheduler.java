package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps reads from starving writes of CPU. Only a few reads are evaluated at once, and each keeps
 * its slots at least until the next iteration of the loop, which handles all ready writes. Other
 * reads wait briefly, or are refused with a time to retry. See journal/read-admission.md.
 */
public final class ReadScheduler {
  static final int SLOT_COUNT = 16;

  /** A read that takes longer than this for each slot waits for I/O, and gives up its slots. */
  static final long SLOT_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  /** New reads are refused while the oldest has waited this long. */
  static final long TARGET_WAIT_NANOS = MILLISECONDS.toNanos(50);

  /** Below the time after which a client suspects a server. */
  static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(250);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Successive refusals name times this far apart, so that retries do not become the load. */
  private static final long RETRY_SPACING_NANOS = MICROSECONDS.toNanos(250);

  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

  /** A read, of which exactly one method is called. */
  public interface Task {
    /** Returns a future that completes, in any way, when the evaluation has ended. */
    CompletableFuture<?> start();

    void refuse(int retryAfterMillis);
  }

  private record Queued(Task task, int slotCount, int sizeBytes, long arrivalNanos) {}

  private record Running(CompletableFuture<?> evaluation, int slotCount, long timeoutNanos) {}

  private final EventLoop loop;
  private final long maxQueuedBytes;
  private final Deque<Queued> queue = new ArrayDeque<>();
  private final List<Running> running = new ArrayList<>();
  private long queuedBytes;
  private int usedSlotCount;
  private long lastRetryNanos;
  private boolean isPollSubmitted;
  private boolean isPollScheduled;

  public ReadScheduler(EventLoop loop, long maxQueuedBytes) {
    this.loop = loop;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Starts, queues or refuses {@code task}, which takes {@code sizeBytes} while it waits. */
  public void submit(Task task, int slotCount, int sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    if (queue.isEmpty() && usedSlotCount < SLOT_COUNT) {
      startTask(task, slotCount, nowNanos);
    } else if (queuedBytes >= maxQueuedBytes || getWaitNanos(nowNanos) >= TARGET_WAIT_NANOS) {
      task.refuse(allocateRetryMillis());
    } else {
      queue.add(new Queued(task, slotCount, sizeBytes, nowNanos));
      queuedBytes += sizeBytes;
      schedulePoll();
    }
  }

  /** Returns how long the client of the next refused read should wait. */
  public int allocateRetryMillis() {
    long nowNanos = loop.getMonotonicNanos();
    lastRetryNanos = Math.max(nowNanos + TARGET_WAIT_NANOS, lastRetryNanos + RETRY_SPACING_NANOS);
    lastRetryNanos = Math.min(lastRetryNanos, nowNanos + MAX_RETRY_NANOS);
    return (int) NANOSECONDS.toMillis(lastRetryNanos - nowNanos);
  }

  private long getWaitNanos(long nowNanos) {
    return queue.isEmpty() ? 0 : nowNanos - queue.element().arrivalNanos;
  }

  private void startTask(Task task, int slotCount, long nowNanos) {
    CompletableFuture<?> evaluation = task.start();
    running.add(new Running(evaluation, slotCount, nowNanos + slotCount * SLOT_TIMEOUT_NANOS));
    usedSlotCount += slotCount;
    loop.observe(evaluation, result -> submitPoll(), failure -> submitPoll());
  }

  private void submitPoll() {
    if (!isPollSubmitted) {
      isPollSubmitted = true;
      loop.execute(
          () -> {
            isPollSubmitted = false;
            poll();
          });
    }
  }

  /** Timeouts matter only while a read waits. */
  private void schedulePoll() {
    if (!isPollScheduled && !queue.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            isPollScheduled = false;
            poll();
            schedulePoll();
          });
    }
  }

  private void poll() {
    long nowNanos = loop.getMonotonicNanos();
    for (int index = running.size() - 1; index >= 0; index--) {
      Running read = running.get(index);
      if (read.evaluation.isDone() || nowNanos >= read.timeoutNanos) {
        usedSlotCount -= running.remove(index).slotCount;
      }
    }
    while (getWaitNanos(nowNanos) >= MAX_WAIT_NANOS) {
      dequeueRead().task.refuse(allocateRetryMillis());
    }
    while (!queue.isEmpty() && usedSlotCount < SLOT_COUNT) {
      Queued read = dequeueRead();
      startTask(read.task, read.slotCount, nowNanos);
    }
  }

  private Queued dequeueRead() {
    Queued read = queue.remove();
    queuedBytes -= read.sizeBytes;
    return read;
  }
}
