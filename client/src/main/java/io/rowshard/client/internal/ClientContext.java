package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.OverflowPolicy;
import io.rowshard.protocol.WriteRequest;
import io.rowshard.runtime.EventLoop;

/** What every state machine of one client shares. */
public record ClientContext(
    EventLoop loop,
    ClientTuning tuning,
    long lingerNanos,
    long deliveryTimeoutNanos,
    long bufferBytes,
    OverflowPolicy overflowPolicy,
    MetricCounters counters) {

  public long getNowNanos() {
    return loop.getMonotonicNanos();
  }

  /**
   * Returns the part of the linger that a request spends on its server. There it is grouped with
   * the requests of all other clients, which saves far more CPU than the same wait in this buffer.
   */
  public int getServerDelayMicros() {
    return (int) Math.min(WriteRequest.MAX_DELAY_MICROS, lingerNanos / 1000 / 6);
  }

  /**
   * Returns when a row has spent the rest of the linger in the buffer. The time is rounded down by
   * up to 1% of the linger, so that the timers of all clients on a loop share a few wake-ups.
   */
  public long getSendNanos(long enqueueNanos) {
    return roundDown(
        enqueueNanos + lingerNanos - 1000L * getServerDelayMicros(), getLingerStepNanos());
  }

  public long getLingerStepNanos() {
    return lingerNanos / 100;
  }

  /**
   * Rounds up a time at which to look for late replies, so that these timers share wake-ups too.
   */
  public long alignTimeout(long nanos) {
    long stepNanos = Math.min(tuning.lateNanos(), deliveryTimeoutNanos) / 16;
    return roundDown(nanos + stepNanos, stepNanos);
  }

  private static long roundDown(long nanos, long stepNanos) {
    return stepNanos == 0 ? nanos : nanos - nanos % stepNanos;
  }

  /** Returns the interval at which a client reassesses the servers that it waits for. */
  public long getHealthCheckIntervalNanos() {
    return tuning.lateNanos() / 8;
  }

  /** Returns the ready bytes that end a server's linger early. */
  public long getBatchBytes() {
    return Math.min(tuning.batchBytes(), bufferBytes / 4);
  }

  /** Returns a request's timeout, which leaves time for a retry within the delivery timeout. */
  public long getRequestTimeoutNanos(int earlierTimeoutCount) {
    long firstNanos = Math.min(tuning.requestTimeoutNanos(), deliveryTimeoutNanos / 3);
    return Math.min(firstNanos << Math.min(earlierTimeoutCount, 10), deliveryTimeoutNanos);
  }

  /** Returns how long a range may refuse before the client suspects that it has another owner. */
  public long getRefusalWatchNanos() {
    return Math.min(tuning.unhealthyNanos(), deliveryTimeoutNanos / 2);
  }

  public String describeDeliveryTimeout() {
    return "delivery_timeout_ms=" + NANOSECONDS.toMillis(deliveryTimeoutNanos);
  }
}
