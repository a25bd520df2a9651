package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.protocol.rpc.HandshakeException;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.ExponentialBackoff;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to retry one target and with what timeout. Writes, reads, administrative calls, map
 * requests and probes all use it.
 *
 * <p>A delay is the server's hint plus full jitter. The jitter's ceiling grows with the number of
 * failures and with the time without progress, so an outage lowers the request rate.
 */
public final class RetrySchedule {
  /** For probes and map requests. The first delays are short, because many faults are brief. */
  public static final ExponentialBackoff OUTAGE_BACKOFF =
      new ExponentialBackoff(MILLISECONDS.toNanos(20), SECONDS.toNanos(2));

  /** A server that responds may be about to open the range, so the first retries come soon. */
  private static final ExponentialBackoff REQUEST_BACKOFF =
      new ExponentialBackoff(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(50));

  /**
   * A move or a failover normally ends within this time, and is not prolonged by a growing delay.
   */
  private static final long GRACE_PERIOD_NANOS = SECONDS.toNanos(1);

  /** A retry prolongs a longer outage by at most one part in this many. */
  private static final int WAIT_DIVISOR = 8;

  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ClientContext context;
  private final ExponentialBackoff backoff;
  private int failureCount;
  private int timeoutCount;
  private long firstFailureNanos;
  private long waitStartNanos = Long.MAX_VALUE;

  public RetrySchedule(ClientContext context) {
    this(context, REQUEST_BACKOFF);
  }

  public RetrySchedule(ClientContext context, ExponentialBackoff backoff) {
    this.context = context;
    this.backoff = backoff;
  }

  /** Returns the code of a failure that retries cannot resolve, otherwise null. */
  public static @Nullable ErrorCode getPermanentCode(IOException failure) {
    if (failure instanceof HandshakeException) {
      return ErrorCode.INCOMPATIBLE_CLUSTER;
    }
    return switch (RpcException.getCode(failure)) {
      case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
      case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
      case NOT_FOUND -> ErrorCode.TABLE_NOT_FOUND;
      case ALREADY_EXISTS -> ErrorCode.TABLE_EXISTS;
      case UNSUPPORTED -> ErrorCode.UNSUPPORTED;
      case TIME_UNCONFIRMED -> ErrorCode.TIME_UNCONFIRMED;
      case DISK_FULL, RESOURCE_EXHAUSTED -> ErrorCode.RESOURCE_EXHAUSTED;
      default -> null;
    };
  }

  /** Returns the interval between requests for work that has already waited {@code waitNanos}. */
  public static long getIntervalNanos(long waitNanos) {
    return Longs.constrainToRange(
        (waitNanos - GRACE_PERIOD_NANOS) / WAIT_DIVISOR, 0, MAX_INTERVAL_NANOS);
  }

  /** Returns the timeout of the next attempt, which doubles after each timeout. */
  public long getRequestTimeoutNanos() {
    // The first timeout leaves time for a retry within the delivery timeout.
    long maxNanos = context.deliveryTimeoutNanos();
    long firstNanos = Math.min(context.tuning().requestTimeoutNanos(), maxNanos / 3);
    return new ExponentialBackoff(firstNanos, maxNanos).getDelayNanos(timeoutCount);
  }

  /** Returns since when the failed work has waited, or {@link Long#MAX_VALUE} after progress. */
  public long getWaitStartNanos() {
    return waitStartNanos;
  }

  /**
   * Returns whether the target has refused for so long that its range may have another owner. A
   * former owner that cannot confirm its ownership refuses requests as if it were overloaded.
   */
  public boolean isOwnerSuspect() {
    return failureCount > 0
        && context.getNowNanos() - firstFailureNanos
            >= Math.min(context.tuning().unhealthyNanos(), context.deliveryTimeoutNanos() / 2);
  }

  public void recordProgress() {
    failureCount = 0;
    timeoutCount = 0;
    waitStartNanos = Long.MAX_VALUE;
  }

  /** Like {@link #recordRefusal}, for a failed call. */
  public long recordFailure(IOException failure, long startNanos) {
    Code code = RpcException.getCode(failure);
    if (code == Code.TIMEOUT || code == Code.UNREACHABLE) {
      timeoutCount++;
    }
    int retryAfterMillis =
        failure instanceof RpcException refusal ? refusal.getRetryAfterMillis() : 0;
    return recordRefusal(MILLISECONDS.toNanos(retryAfterMillis), startNanos);
  }

  /** Returns the time of the next attempt for work that has waited since {@code startNanos}. */
  public long recordRefusal(long retryAfterNanos, long startNanos) {
    long nowNanos = context.getNowNanos();
    if (failureCount == 0) {
      firstFailureNanos = nowNanos;
    }
    waitStartNanos = Math.min(waitStartNanos, startNanos);
    long ceilingNanos =
        Math.min(
            Longs.max(
                backoff.getDelayNanos(failureCount++),
                getIntervalNanos(nowNanos - waitStartNanos),
                retryAfterNanos / 4),
            context.deliveryTimeoutNanos() / 4);
    return nowNanos + retryAfterNanos + context.loop().getRandom().nextLong(ceilingNanos + 1);
  }
}
