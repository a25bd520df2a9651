package io.rowshard.segment.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads all replicas of one store again and again at a limited rate, so that corruption is found
 * while the other replicas are intact. Logs have their own instance, because a pass over all runs
 * can take days.
 */
public final class Scrubber {
  /** The replicas of one kind. */
  public interface Store {
    List<ReplicaName> listNames();

    /**
     * Verifies a part of a replica that starts at {@code offset}, and returns its size in bytes.
     * That is 0 at the end of the replica, and if it has been deleted.
     */
    CompletableFuture<Long> verifyPart(ReplicaName name, long offset);

    /** Has no effect on a replica that has been deleted. */
    void markCorrupt(ReplicaName name, Throwable cause);
  }

  /** A congested holder scrubs this many times slower. */
  private static final int CONGESTION_FACTOR = 16;

  private final SegmentContext context;
  private final Store store;
  private final ArrayDeque<ReplicaName> pendingNames = new ArrayDeque<>();

  public Scrubber(SegmentContext context, Store store) {
    this.context = context;
    this.store = store;
  }

  /** A pass covers only the replicas that exist now, so it ends however fast new ones arrive. */
  public void schedulePass() {
    pendingNames.addAll(store.listNames());
    context.loop().schedule(context.config().checkIntervalNanos(), this::scrubNextReplica);
  }

  private void scrubNextReplica() {
    ReplicaName name = pendingNames.pollFirst();
    if (name == null) {
      schedulePass();
    } else {
      scrubPart(name, 0);
    }
  }

  private void scrubPart(ReplicaName name, long offset) {
    EventLoop loop = context.loop();
    loop.observe(
        store.verifyPart(name, offset),
        byteCount -> {
          context.metrics().scrubbedBytes.increment((double) byteCount);
          loop.schedule(
              computeDelayNanos(byteCount),
              byteCount == 0 ? this::scrubNextReplica : () -> scrubPart(name, offset + byteCount));
        },
        failure -> {
          store.markCorrupt(name, failure);
          loop.schedule(
              computeDelayNanos(context.config().runChunkBytes()), this::scrubNextReplica);
        });
  }

  private long computeDelayNanos(long byteCount) {
    long delayNanos = SECONDS.toNanos(byteCount) / context.config().scrubBytesPerSecond();
    return context.scheduler().isCongested() ? CONGESTION_FACTOR * delayNanos : delayNanos;
  }
}
