package io.rowshard.benchmark.backend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The settings of each client. */
public record ClientSettings(int lingerMillis, int deliveryTimeoutSeconds, long bufferBytes) {
  /** For the benchmark's own bookkeeping and verification. */
  public static final ClientSettings CONTROL = new ClientSettings(0, 30, 64 << 20);

  public long getLingerNanos() {
    return MILLISECONDS.toNanos(lingerMillis);
  }
}
