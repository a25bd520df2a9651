package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.runtime.EventLoop;

/** What every state machine of one client shares. */
record ClientContext(
    EventLoop loop,
    ClientTuning tuning,
    long lingerNanos,
    long deliveryTimeoutNanos,
    long bufferBytes,
    MetricCounters counters) {

  long getNowNanos() {
    return loop.getMonotonicNanos();
  }

  /** Returns the ready bytes that end a server's linger early. */
  long getBatchBytes() {
    return Math.min(tuning.batchBytes(), bufferBytes / 4);
  }

  /** Returns a request's timeout, which leaves time for a retry within the delivery timeout. */
  long getRequestTimeoutNanos(int earlierTimeoutCount) {
    long firstNanos = Math.min(tuning.requestTimeoutNanos(), deliveryTimeoutNanos / 3);
    return Math.min(firstNanos << Math.min(earlierTimeoutCount, 10), deliveryTimeoutNanos);
  }

  String describeDeliveryTimeout() {
    return "delivery_timeout_ms=" + NANOSECONDS.toMillis(deliveryTimeoutNanos);
  }
}
