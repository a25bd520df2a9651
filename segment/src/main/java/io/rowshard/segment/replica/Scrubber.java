package io.rowshard.segment.replica;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.context.IoScheduler;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.context.SegmentMetrics;
import io.rowshard.segment.format.ReplicaName;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads all replicas of one store again and again at a limited rate, so that corruption is found
 * while the other replicas are intact. Logs have their own instance, because a pass over all runs
 * can take days.
 *
 * <p>The rate rises as far as a pass needs to end within {@link #MAX_PASS_NANOS}. A process starts
 * its passes at a position that follows from the time, so that restarts neglect no replica.
 */
public final class Scrubber {
  /** The replicas of one kind. */
  public interface Store {
    List<ReplicaName> listNames();

    /** Returns about the number of bytes that the scrub of a replica reads. */
    long getFileBytes(ReplicaName name);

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

  private static final long MAX_PASS_NANOS = DAYS.toNanos(12);

  /** The starting position moves more slowly than a pass, which makes up for time spent down. */
  private static final long POSITION_PERIOD_MILLIS = DAYS.toMillis(14);

  private final SegmentContext context;
  private final Store store;
  private final ArrayDeque<ReplicaName> pendingNames = new ArrayDeque<>();
  private final long startPosition;
  private double maxNanosPerByte;

  /** The next part starts at this time at the latest. */
  private long deadlineNanos;

  private long passStartNanos;
  private int passReplicaCount;

  /** {@code storeName} labels the metrics. */
  public Scrubber(SegmentContext context, Store store, String storeName) {
    this.context = context;
    this.store = store;
    this.startPosition =
        context.loop().getWallClockMillis() * Long.divideUnsigned(-1, POSITION_PERIOD_MILLIS);
    SegmentMetrics metrics = context.metrics();
    metrics.registerGauge(
        "scrub.progress",
        "Share of the replicas that the current scrub pass has reached",
        () -> 1 - (double) pendingNames.size() / Math.max(1, passReplicaCount),
        "store",
        storeName);
    metrics.registerGauge(
        "scrub.pass.age.seconds",
        "Time since the current scrub pass started",
        () -> NANOSECONDS.toSeconds(context.getNowNanos() - passStartNanos),
        "store",
        storeName);
  }

  /** A pass covers only the replicas that exist now, so it ends however fast new ones arrive. */
  public void schedulePass() {
    store.listNames().stream()
        .sorted(
            comparingLong(name -> HashCommon.mix(name.fileId()) - startPosition + Long.MIN_VALUE))
        .forEach(pendingNames::add);
    long passBytes = pendingNames.stream().mapToLong(store::getFileBytes).sum();
    maxNanosPerByte = (double) MAX_PASS_NANOS / Math.max(1, passBytes);
    passReplicaCount = pendingNames.size();
    passStartNanos = context.getNowNanos();
    deadlineNanos = passStartNanos;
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
              advanceSchedule(byteCount),
              byteCount == 0 ? this::scrubNextReplica : () -> scrubPart(name, offset + byteCount));
        },
        failure -> {
          store.markCorrupt(name, failure);
          loop.schedule(advanceSchedule(context.config().runChunkBytes()), this::scrubNextReplica);
        });
  }

  /** Counts {@code byteCount} as scrubbed, and returns the delay before the next part. */
  private long advanceSchedule(long byteCount) {
    deadlineNanos += (long) (byteCount * maxNanosPerByte);
    long costBytes = byteCount == 0 ? 0 : Math.max(byteCount, IoScheduler.MIN_COST_BYTES);
    long delayNanos = SECONDS.toNanos(costBytes) / context.config().scrubBytesPerSecond();
    return Math.min(
        context.scheduler().isCongested() ? CONGESTION_FACTOR * delayNanos : delayNanos,
        Math.max(0, deadlineNanos - context.getNowNanos()));
  }
}
