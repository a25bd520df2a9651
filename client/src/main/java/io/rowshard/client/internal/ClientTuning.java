package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.auto.value.AutoBuilder;

/**
 * Sizes and timeouts that users need not set, and that a simulation may shrink.
 *
 * @param batchBytes a server's ready bytes that end its linger early
 * @param maxRequestBytes the size at which a write request takes no more rows
 * @param maxInFlightRequests the write requests outstanding per server
 * @param lateNanos the wait for a reply after which the client watches the map for a new owner
 * @param unhealthyNanos the wait for a reply after which a server counts as unhealthy, and the
 *     least interval between probes of a closed port
 * @param requestTimeoutNanos how long a first attempt's server may be silent; it doubles after each
 *     timeout
 * @param longPollNanos how long a server may hold a map request
 * @param maxUnknownWrites the writes of unknown status that stay resolvable
 * @param maxScanPageBytes the size at which a scan page ends
 * @param maxRowBytes the memory at which a row that is read in pages fails
 */
public record ClientTuning(
    int batchBytes,
    int maxRequestBytes,
    int maxInFlightRequests,
    long lateNanos,
    long unhealthyNanos,
    long requestTimeoutNanos,
    long longPollNanos,
    int maxUnknownWrites,
    int maxScanPageBytes,
    long maxRowBytes) {
  public static ClientTuning defaults() {
    return new AutoBuilder_ClientTuning_Builder()
        .batchBytes(512 << 10)
        .maxRequestBytes(4 << 20)
        .maxInFlightRequests(4)
        .lateNanos(MILLISECONDS.toNanos(400))
        .unhealthyNanos(SECONDS.toNanos(2))
        .requestTimeoutNanos(SECONDS.toNanos(3))
        .longPollNanos(SECONDS.toNanos(4))
        .maxUnknownWrites(1 << 20)
        .maxScanPageBytes(4 << 20)
        .maxRowBytes(Runtime.getRuntime().maxMemory() / 2)
        .build();
  }

  public Builder toBuilder() {
    return new AutoBuilder_ClientTuning_Builder(this);
  }

  /** Overrides single settings. */
  @AutoBuilder
  public interface Builder {
    Builder batchBytes(int value);

    Builder maxRequestBytes(int value);

    Builder maxInFlightRequests(int value);

    Builder lateNanos(long value);

    Builder unhealthyNanos(long value);

    Builder requestTimeoutNanos(long value);

    Builder longPollNanos(long value);

    Builder maxUnknownWrites(int value);

    Builder maxScanPageBytes(int value);

    Builder maxRowBytes(long value);

    ClientTuning build();
  }
}
