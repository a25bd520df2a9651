package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sizes and timeouts that users need not set, and that a simulation may shrink.
 *
 * @param batchBytes a server's ready bytes that end its linger early
 * @param maxRequestBytes the size at which a write request takes no more rows
 * @param maxInFlightRequests the write requests outstanding per server
 * @param maxInFlightBytes the write bytes outstanding per server; at most a quarter of the buffer
 * @param lateNanos the wait for a reply after which the client watches the map for a new owner
 * @param unhealthyNanos the wait for a reply after which a server is unhealthy, unless load
 *     explains it
 * @param requestTimeoutNanos the timeout of a first attempt; it doubles after each timeout
 * @param longPollNanos how long a server may hold a map request
 * @param tableGraceNanos how long a new table may take to reach every server's map
 * @param maxUnknownWrites the writes of unknown status that stay resolvable
 * @param maxScanPageBytes the size at which a scan page ends
 */
public record ClientTuning(
    int batchBytes,
    int maxRequestBytes,
    int maxInFlightRequests,
    long maxInFlightBytes,
    long lateNanos,
    long unhealthyNanos,
    long requestTimeoutNanos,
    long longPollNanos,
    long tableGraceNanos,
    int maxUnknownWrites,
    int maxScanPageBytes) {
  public static ClientTuning defaults() {
    return new ClientTuning(
        512 << 10,
        4 << 20,
        4,
        8 << 20,
        MILLISECONDS.toNanos(400),
        SECONDS.toNanos(2),
        SECONDS.toNanos(3),
        SECONDS.toNanos(4),
        MILLISECONDS.toNanos(200),
        1 << 20,
        4 << 20);
  }

  public Builder toBuilder() {
    return new Builder(this);
  }

  /** Overrides single values. */
  public static final class Builder {
    private int batchBytes;
    private int maxRequestBytes;
    private int maxInFlightRequests;
    private long maxInFlightBytes;
    private long lateNanos;
    private long unhealthyNanos;
    private long requestTimeoutNanos;
    private long longPollNanos;
    private long tableGraceNanos;
    private int maxUnknownWrites;
    private int maxScanPageBytes;

    private Builder(ClientTuning base) {
      batchBytes = base.batchBytes;
      maxRequestBytes = base.maxRequestBytes;
      maxInFlightRequests = base.maxInFlightRequests;
      maxInFlightBytes = base.maxInFlightBytes;
      lateNanos = base.lateNanos;
      unhealthyNanos = base.unhealthyNanos;
      requestTimeoutNanos = base.requestTimeoutNanos;
      longPollNanos = base.longPollNanos;
      tableGraceNanos = base.tableGraceNanos;
      maxUnknownWrites = base.maxUnknownWrites;
      maxScanPageBytes = base.maxScanPageBytes;
    }

    public Builder batchBytes(int value) {
      batchBytes = value;
      return this;
    }

    public Builder maxRequestBytes(int value) {
      maxRequestBytes = value;
      return this;
    }

    public Builder maxInFlightRequests(int value) {
      maxInFlightRequests = value;
      return this;
    }

    public Builder maxInFlightBytes(long value) {
      maxInFlightBytes = value;
      return this;
    }

    public Builder lateNanos(long value) {
      lateNanos = value;
      return this;
    }

    public Builder unhealthyNanos(long value) {
      unhealthyNanos = value;
      return this;
    }

    public Builder requestTimeoutNanos(long value) {
      requestTimeoutNanos = value;
      return this;
    }

    public Builder longPollNanos(long value) {
      longPollNanos = value;
      return this;
    }

    public Builder tableGraceNanos(long value) {
      tableGraceNanos = value;
      return this;
    }

    public Builder maxUnknownWrites(int value) {
      maxUnknownWrites = value;
      return this;
    }

    public Builder maxScanPageBytes(int value) {
      maxScanPageBytes = value;
      return this;
    }

    public ClientTuning build() {
      return new ClientTuning(
          batchBytes,
          maxRequestBytes,
          maxInFlightRequests,
          maxInFlightBytes,
          lateNanos,
          unhealthyNanos,
          requestTimeoutNanos,
          longPollNanos,
          tableGraceNanos,
          maxUnknownWrites,
          maxScanPageBytes);
    }
  }
}
