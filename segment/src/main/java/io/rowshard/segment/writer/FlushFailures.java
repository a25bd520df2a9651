package io.rowshard.segment.writer;

import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.SegmentContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that no flush of this server reaches its holders. Flushes are retried without limit, so a
 * recovery, move or split would otherwise wait forever. A holder's refusal, such as for a full
 * disk, does not count, because every other owner would get it too.
 */
final class FlushFailures {
  private static final Logger LOG = LoggerFactory.getLogger(FlushFailures.class);

  /** In this many RPC timeouts, retries replace each holder of the first attempt. */
  private static final int TOLERATED_TIMEOUT_COUNT = 3;

  private final SegmentContext context;
  private boolean isFailing;
  private long firstFailureNanos;
  private long lastFailureNanos;

  FlushFailures(SegmentContext context) {
    this.context = context;
  }

  void observeFlush(CompletableFuture<?> result) {
    context.loop().observe(result, file -> isFailing = false, this::recordFailure);
  }

  private void recordFailure(IOException failure) {
    Code code = RpcException.getCode(failure);
    if (code != Code.TIMEOUT && code != Code.DISCONNECTED && code != Code.UNREACHABLE) {
      return;
    }
    boolean wasStalled = getStallNanos() > 0;
    if (!hasRecentFailure()) {
      firstFailureNanos = context.getNowNanos();
    }
    isFailing = true;
    lastFailureNanos = context.getNowNanos();
    if (!wasStalled && getStallNanos() > 0) {
      LOG.warn("Reporting a stall, because every flush fails: {}", failure.getMessage());
    }
  }

  /** Returns for how long flushes have kept failing beyond the tolerated time, or 0. */
  long getStallNanos() {
    return hasRecentFailure() && lastFailureNanos - firstFailureNanos >= getToleratedNanos()
        ? context.getNowNanos() - firstFailureNanos - getToleratedNanos()
        : 0;
  }

  /** The retries end without a success if their range is dropped. */
  private boolean hasRecentFailure() {
    return isFailing && context.getNowNanos() - lastFailureNanos < getToleratedNanos();
  }

  private long getToleratedNanos() {
    return TOLERATED_TIMEOUT_COUNT * context.config().rpcTimeoutNanos();
  }
}
