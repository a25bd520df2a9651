package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.OverflowPolicy;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.runtime.EventLoop;

/** What every state machine of one client shares. */
public record ClientContext(
    EventLoop loop,
    ClientTuning tuning,
    long lingerNanos,
    long deliveryTimeoutNanos,
    long bufferBytes,
    OverflowPolicy overflowPolicy,
    long stallTimeoutNanos,
    MetricCounters counters) {
  private static final long MAX_DEADLINE_STEP_NANOS = MILLISECONDS.toNanos(4);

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
   * up to 2% of the linger, so that the timers of all clients on a loop share a few wake-ups.
   */
  public long getSendNanos(long enqueueNanos) {
    return roundDown(
        enqueueNanos + lingerNanos - 1000L * getServerDelayMicros(), getLingerStepNanos());
  }

  public long getLingerStepNanos() {
    return lingerNanos / 50;
  }

  /**
   * Rounds up a time at which to look for late replies, so that these timers share wake-ups too.
   */
  public long alignTimeout(long nanos) {
    return roundUp(nanos, Math.min(tuning.lateNanos(), deliveryTimeoutNanos) / 16);
  }

  /**
   * Rounds up the time at which to fail a write. In a long outage, each write would otherwise wake
   * both the loop and a callback thread.
   */
  public long alignDeadline(long nanos) {
    return roundUp(nanos, Math.min(deliveryTimeoutNanos / 1000, MAX_DEADLINE_STEP_NANOS));
  }

  private static long roundUp(long nanos, long stepNanos) {
    return roundDown(nanos + stepNanos, stepNanos);
  }

  private static long roundDown(long nanos, long stepNanos) {
    return stepNanos == 0 ? nanos : nanos - nanos % stepNanos;
  }

  /** Returns the wait for a reply after which a newer map may mean that its server has failed. */
  public long getSlowReplyNanos() {
    return tuning.lateNanos() / 4;
  }

  /** Returns the interval at which a client reassesses the servers that it waits for. */
  public long getHealthCheckIntervalNanos() {
    return tuning.lateNanos() / 8;
  }

  /** Returns the ready bytes that end a server's linger early. */
  public long getBatchBytes() {
    return Math.min(tuning.batchBytes(), bufferBytes / 4);
  }

  /** Returns the write bytes that may be outstanding to one server, if it grants as much. */
  public long getMaxInFlightBytes() {
    return bufferBytes / 4;
  }

  /**
   * Returns what a writer may buffer before any server has shown its speed: two batches, so that it
   * fills one while the other is sent.
   */
  public long getInitialBacklogBytes() {
    return overflowPolicy == OverflowPolicy.BLOCK
        ? Math.min(bufferBytes, 2L * tuning.batchBytes())
        : bufferBytes;
  }

  public String describeDeliveryTimeout() {
    return "delivery_timeout_ms=" + NANOSECONDS.toMillis(deliveryTimeoutNanos);
  }
}
