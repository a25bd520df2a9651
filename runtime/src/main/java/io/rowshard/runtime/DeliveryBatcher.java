package io.rowshard.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds the deliveries of frames that permit a delay, and releases them together at a multiple of
 * that delay. The events of one connection keep their order. Confined to one loop, apart from
 * {@link #hasDueBatch}.
 */
public final class DeliveryBatcher {
  /** Larger frames must not be held, so that the held bytes stay bounded. */
  public static final int MAX_FRAME_BYTES = 16 << 10;

  private static final int MAX_HELD_COUNT = 512;
  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Executor target;
  private final List<Runnable> heldDeliveries = new ArrayList<>();
  private long releaseCount;
  private final AtomicInteger unfinishedBatchCount = new AtomicInteger();
  private volatile long releaseNanos = NEVER;
  private EventLoop.@Nullable Timer releaseTimer;

  /** {@code target} must run its tasks later, in submission order. */
  public DeliveryBatcher(EventLoop loop, Executor target) {
    this.loop = loop;
    this.target = target;
  }

  public Source createSource() {
    return new Source();
  }

  /** Returns when the held deliveries are due, or {@link Long#MAX_VALUE} if there is none. */
  long getReleaseNanos() {
    return releaseNanos;
  }

  /** Returns whether held deliveries are due, or released ones have yet to run. Thread-safe. */
  public boolean hasDueBatch() {
    return releaseNanos <= loop.getMonotonicNanos() || unfinishedBatchCount.get() > 0;
  }

  private void holdDelivery(Runnable delivery, long delayNanos, long nowNanos) {
    heldDeliveries.add(delivery);
    long dueNanos = (nowNanos / delayNanos + 1) * delayNanos;
    if (heldDeliveries.size() >= MAX_HELD_COUNT) {
      releaseHeldDeliveries();
    } else if (dueNanos < releaseNanos) {
      cancelReleaseTimer();
      releaseNanos = dueNanos;
      releaseTimer = loop.schedule(dueNanos - nowNanos, this::releaseHeldDeliveries);
    }
  }

  private void releaseHeldDeliveries() {
    cancelReleaseTimer();
    unfinishedBatchCount.incrementAndGet();
    releaseNanos = NEVER;
    releaseCount++;
    heldDeliveries.forEach(target::execute);
    target.execute(unfinishedBatchCount::decrementAndGet);
    heldDeliveries.clear();
  }

  private void cancelReleaseTimer() {
    if (releaseTimer != null) {
      releaseTimer.cancel();
      releaseTimer = null;
    }
  }

  /** The events of one connection. */
  public final class Source {
    /** Equals {@link #releaseCount} while a frame of this connection is held. */
    private long heldReleaseCount = -1;

    private Source() {}

    /** Passes {@code delivery} to the target within {@code delayNanos}, which must be positive. */
    public void deliverWithin(long delayNanos, long nowNanos, Runnable delivery) {
      heldReleaseCount = releaseCount;
      holdDelivery(delivery, delayNanos, nowNanos);
    }

    /** Passes {@code delivery} to the target now, after this connection's held deliveries. */
    public void deliverNow(Runnable delivery) {
      if (heldReleaseCount == releaseCount) {
        releaseHeldDeliveries();
      }
      target.execute(delivery);
    }
  }
}
