package io.rowshard.benchmark.backend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.client.OverflowPolicy;

/** The settings of each client. */
public record ClientSettings(
    int lingerMillis, int deliveryTimeoutSeconds, long bufferBytes, OverflowPolicy overflowPolicy) {
  /** For the benchmark's own bookkeeping and verification. */
  public static final ClientSettings CONTROL = new ClientSettings(0, 30, 64 << 20);

  public ClientSettings(int lingerMillis, int deliveryTimeoutSeconds, long bufferBytes) {
    this(lingerMillis, deliveryTimeoutSeconds, bufferBytes, OverflowPolicy.FAIL_STALLED);
  }

  public long getLingerNanos() {
    return MILLISECONDS.toNanos(lingerMillis);
  }
}
