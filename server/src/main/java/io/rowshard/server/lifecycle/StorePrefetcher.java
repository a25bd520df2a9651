package io.rowshard.server.lifecycle;

import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.range.Range;
import io.rowshard.storage.RangeStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stores of recovering ranges, which reads their session checkpoints, while their logs
 * are being read. It takes only session memory that is spare, and nothing waits for it, so it can
 * cause no deadlock.
 */
final class StorePrefetcher {
  /** An open mostly waits for busy event loops, and transfers little. */
  private static final int MAX_CONCURRENT_OPENS = 64;

  private final EventLoop loop;
  private final MemoryPool sessionPool;
  private final Function<Range, CompletableFuture<RangeStore>> storeOpener;
  private final PrioritySemaphore<Range> permits;

  /** The opens that have started, and that no recovery has taken. Not iterated. */
  private final Map<Range, CompletableFuture<RangeStore>> opens = new HashMap<>();

  StorePrefetcher(
      EventLoop loop,
      MemoryPool sessionPool,
      Function<Range, CompletableFuture<RangeStore>> storeOpener) {
    this.loop = loop;
    this.sessionPool = sessionPool;
    this.storeOpener = storeOpener;
    permits =
        new PrioritySemaphore<>(loop, MAX_CONCURRENT_OPENS, Comparator.comparing(Range::getId));
  }

  /** Queues the open of a range whose manifest states the size of its checkpoint. */
  void requestOpen(Range range) {
    if (getCheckpointBytes(range) > 0) {
      permits.acquirePermit(range, () -> startOpen(range));
    }
  }

  private void startOpen(Range range) {
    long byteCount = getCheckpointBytes(range);
    // A loan lowers the pool's limit just when a recovery starts, so the capacity decides.
    long maxBytes =
        Math.min(
            sessionPool.getCapacityBytes() / ReplayMemoryLoan.SESSION_DIVISOR,
            sessionPool.getLimitBytes() / 2);
    if (sessionPool.getUsedBytes() + byteCount > maxBytes) {
      permits.passPermit(range);
      return;
    }
    sessionPool.charge(byteCount);
    CompletableFuture<RangeStore> open = storeOpener.apply(range);
    opens.put(range, open);
    loop.observe(open, store -> permits.passPermit(range), failure -> permits.remove(range));
  }

  /** Returns the prefetched open or starts one. The caller has reserved the checkpoint's memory. */
  CompletableFuture<RangeStore> takeStore(Range range) {
    CompletableFuture<RangeStore> open = removeOpen(range);
    if (open == null) {
      return storeOpener.apply(range);
    }
    sessionPool.release(getCheckpointBytes(range));
    return open;
  }

  /** Cancels the open of {@code range} or closes its store, unless that has been taken. */
  void discardStore(Range range) {
    CompletableFuture<RangeStore> open = removeOpen(range);
    if (open != null) {
      long byteCount = getCheckpointBytes(range);
      loop.observe(
          open,
          store -> {
            store.close();
            sessionPool.release(byteCount);
          },
          failure -> sessionPool.release(byteCount));
    }
  }

  /** A running open keeps its permit, so holders that do not respond get no further reads. */
  private @Nullable CompletableFuture<RangeStore> removeOpen(Range range) {
    if (permits.getWaiters().contains(range)) {
      permits.remove(range);
    }
    return opens.remove(range);
  }

  private static long getCheckpointBytes(Range range) {
    return range.getRecord().getManifest().getSessionBytes();
  }
}
