package io.rowshard.segment.writer;

import io.rowshard.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches the oldest incomplete call of one writer, with one timer for all its calls. */
final class LatenessTimer {
  private static final int CONFIRMATION_DIVISOR = 16;

  private final EventLoop loop;
  private final LatenessPolicy policy;
  private final int timeoutFactor;
  private final Supplier<@Nullable ReplicatedCall> oldestCall;
  private final Consumer<ReplicatedCall> onLate;
  private EventLoop.@Nullable Timer timer;

  /** {@code onLate} runs repeatedly for as long as {@code oldestCall} returns a late call. */
  LatenessTimer(
      EventLoop loop,
      LatenessPolicy policy,
      int timeoutFactor,
      Supplier<@Nullable ReplicatedCall> oldestCall,
      Consumer<ReplicatedCall> onLate) {
    this.loop = loop;
    this.policy = policy;
    this.timeoutFactor = timeoutFactor;
    this.oldestCall = oldestCall;
    this.onLate = onLate;
  }

  /** Must follow each new call. */
  void start() {
    if (timer == null) {
      scheduleCheck(getIntervalNanos(), false);
    }
  }

  /** Cancels the timer if no call is incomplete, which saves the loop a wake-up. */
  void stopIfIdle() {
    if (timer != null && oldestCall.get() == null) {
      timer.cancel();
      timer = null;
    }
  }

  private long getIntervalNanos() {
    return timeoutFactor * policy.getBaseNanos();
  }

  private void scheduleCheck(long delayNanos, boolean confirming) {
    timer = loop.schedule(delayNanos, () -> checkOldestCall(confirming));
  }

  private void checkOldestCall(boolean confirming) {
    timer = null;
    ReplicatedCall call = oldestCall.get();
    if (call == null) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    long remainingNanos =
        call.getAcknowledgedCount() == 0
            ? getIntervalNanos()
            : call.getSentNanos()
                + timeoutFactor * policy.getTimeoutNanos(call, nowNanos)
                - nowNanos;
    if (remainingNanos > 0) {
      scheduleCheck(Math.min(remainingNanos, getIntervalNanos()), false);
    } else if (confirming) {
      onLate.accept(call);
      start();
    } else {
      // After a pause of this process, the timer may run before acknowledgements that have arrived.
      scheduleCheck(policy.getBaseNanos() / CONFIRMATION_DIVISOR, true);
    }
  }
}
