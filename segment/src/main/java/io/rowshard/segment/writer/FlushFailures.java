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
 * disk, is no stall, because every other owner would get it too.
 */
final class FlushFailures {
  private static final Logger LOG = LoggerFactory.getLogger(FlushFailures.class);

  /** In this many RPC timeouts, retries replace each holder of the first attempt. */
  private static final int TOLERATED_TIMEOUT_COUNT = 3;

  /** Failures without a success between them. */
  private final class Series {
    boolean isFailing;
    long firstNanos;
    long lastNanos;

    void addFailure() {
      if (!isCurrent()) {
        firstNanos = context.getNowNanos();
      }
      isFailing = true;
      lastNanos = context.getNowNanos();
    }

    /** The retries end without a success if their range is dropped. */
    boolean isCurrent() {
      return isFailing && context.getNowNanos() - lastNanos < getToleratedNanos();
    }

    boolean hasLasted(long durationNanos) {
      return isCurrent() && lastNanos - firstNanos >= durationNanos;
    }
  }

  private final SegmentContext context;
  private final Series failures = new Series();

  /** The failures in which a holder did not answer. */
  private final Series networkFailures = new Series();

  FlushFailures(SegmentContext context) {
    this.context = context;
  }

  void observeFlush(CompletableFuture<?> result) {
    context.loop().observe(result, file -> recordSuccess(), this::recordFailure);
  }

  private void recordSuccess() {
    failures.isFailing = false;
    networkFailures.isFailing = false;
  }

  private void recordFailure(IOException failure) {
    failures.addFailure();
    Code code = RpcException.getCode(failure);
    if (code != Code.TIMEOUT && code != Code.DISCONNECTED && code != Code.UNREACHABLE) {
      return;
    }
    boolean wasStalled = getStallNanos() > 0;
    networkFailures.addFailure();
    if (!wasStalled && getStallNanos() > 0) {
      LOG.warn("Reporting a stall, because every flush fails: {}", failure.getMessage());
    }
  }

  /** Returns for how long flushes have kept failing beyond the tolerated time, or 0. */
  long getStallNanos() {
    return networkFailures.hasLasted(getToleratedNanos())
        ? context.getNowNanos() - networkFailures.firstNanos - getToleratedNanos()
        : 0;
  }

  /** Returns whether every flush has failed for an RPC timeout, refusals included. */
  boolean hasLastingFailure() {
    return failures.hasLasted(context.config().rpcTimeoutNanos());
  }

  /** Returns the start of the failures, if {@link #hasLastingFailure}. */
  long getFirstFailureNanos() {
    return failures.firstNanos;
  }

  private long getToleratedNanos() {
    return TOLERATED_TIMEOUT_COUNT * context.config().rpcTimeoutNanos();
  }
}
