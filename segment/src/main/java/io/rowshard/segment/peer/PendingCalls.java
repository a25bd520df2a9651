package io.rowshard.segment.peer;

import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The incomplete calls of one class of traffic to one holder. They time out together, when the
 * holder makes no progress: neither the oldest call nor a probe of its disk completes. A call that
 * only waits in a long queue never times out, because its repetition would join the same queue.
 */
final class PendingCalls {
  /** A timeout counts checks, so a pause of this process takes only one of them. */
  private static final int CHECKS_PER_TIMEOUT = 5;

  private final SegmentContext context;
  private final int serverId;
  private final Supplier<CompletableFuture<?>> probe;
  private final Runnable disconnect;
  private final Long2ObjectLinkedOpenHashMap<Consumer<IOException>> failureCallbacks =
      new Long2ObjectLinkedOpenHashMap<>();
  private long nextCallId;
  private int stalledCheckCount;
  private boolean hasProgressed;
  private boolean isCheckScheduled;

  PendingCalls(
      SegmentContext context,
      int serverId,
      Supplier<CompletableFuture<?>> probe,
      Runnable disconnect) {
    this.context = context;
    this.serverId = serverId;
    this.probe = probe;
    this.disconnect = disconnect;
  }

  /** Returns the ID of a new call. {@code onTimeout} runs only before {@link #tryRemove}. */
  long addCall(Consumer<IOException> onTimeout) {
    if (!isCheckScheduled) {
      hasProgressed = false;
      stalledCheckCount = 0;
      scheduleCheck();
    }
    failureCallbacks.put(nextCallId, onTimeout);
    return nextCallId++;
  }

  /** Returns false if the call has timed out. */
  boolean tryRemove(long callId) {
    hasProgressed |= !failureCallbacks.isEmpty() && failureCallbacks.firstLongKey() == callId;
    return failureCallbacks.remove(callId) != null;
  }

  private void scheduleCheck() {
    isCheckScheduled = true;
    context
        .loop()
        .schedule(context.config().rpcTimeoutNanos() / CHECKS_PER_TIMEOUT, this::checkProgress);
  }

  private void checkProgress() {
    isCheckScheduled = false;
    if (failureCallbacks.isEmpty()) {
      return;
    }
    stalledCheckCount = hasProgressed ? 0 : stalledCheckCount + 1;
    hasProgressed = false;
    if (stalledCheckCount == CHECKS_PER_TIMEOUT) {
      failCalls();
      return;
    }
    scheduleCheck();
    if (stalledCheckCount == 1) {
      context.loop().observe(probe.get(), response -> hasProgressed = true, failure -> {});
    }
  }

  private void failCalls() {
    List<Consumer<IOException>> callbacks = List.copyOf(failureCallbacks.values());
    failureCallbacks.clear();
    disconnect.run();
    IOException failure =
        new RpcException(
            Code.TIMEOUT,
            "serverId=%d made no progress for timeoutMillis=%d"
                .formatted(
                    serverId, TimeUnit.NANOSECONDS.toMillis(context.config().rpcTimeoutNanos())));
    callbacks.forEach(callback -> callback.accept(failure));
  }
}
