package io.rowshard.client.internal.write;

import io.rowshard.client.internal.ClientContext;

/**
 * How many bytes may wait for one server without missing their deadline: as many as it has finished
 * in the last quarter of the delivery timeout. It starts small, and doubles with each round trip
 * for as long as the server keeps up.
 */
final class BacklogLimit {
  /** The server may slow down by this factor before a row misses its deadline. */
  private static final int SAFETY_FACTOR = 4;

  private final ClientContext context;
  private final long initialBytes;

  /** The finished bytes, each decayed exponentially with its age at {@link #updateNanos}. */
  private double finishedBytes;

  private long updateNanos;

  BacklogLimit(ClientContext context, long initialBytes) {
    this.initialBytes = initialBytes;
    this.context = context;
  }

  void recordProgress(long byteCount, long nowNanos) {
    finishedBytes = getFinishedBytes(nowNanos) + byteCount;
    updateNanos = nowNanos;
  }

  long getLimitBytes(long nowNanos) {
    return Math.max(initialBytes, (long) getFinishedBytes(nowNanos));
  }

  private double getFinishedBytes(long nowNanos) {
    double ageNanos = (double) (nowNanos - updateNanos);
    return finishedBytes == 0
        ? 0
        : finishedBytes
            * StrictMath.exp(-SAFETY_FACTOR * ageNanos / context.deliveryTimeoutNanos());
  }
}
