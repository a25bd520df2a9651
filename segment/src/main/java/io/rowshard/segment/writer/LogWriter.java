package io.rowshard.segment.writer;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.segment.writer.SparePool.NO_SERVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.GroupPayload;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.peer.Placement;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's side of a log: pipelines groups to the current segment, and commits them in order.
 *
 * <p>When a segment is full, the next group <em>rolls</em> to a spare. When a replica is late or
 * fails, the log <em>switches</em>: it sends every uncommitted group again, to a spare. The earlier
 * segment may still complete first, in which case it commits those groups. Otherwise its appends
 * are cancelled.
 */
final class LogWriter implements ReplicatedLog, OpenSegment.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Expiry and compaction reclaim only runs, so even an idle range is flushed at this age. */
  private static final long MAX_AGE_NANOS = MINUTES.toNanos(30);

  /** Without a spare, a segment may grow to this multiple of its normal size. */
  private static final int OVERFLOW_FACTOR = 4;

  /** A larger group is compressed off the event loop, where it would take over 0.5 ms. */
  private static final int MAX_INLINE_BYTES = 256 << 10;

  /** Runs once {@code lsn} is committed and a request from {@code sequence} on is acknowledged. */
  private record Waiter(long lsn, long sequence, long startNanos, Runnable callback) {}

  private final SegmentContext context;
  private final WriterContext writer;
  private final ReplicaHealthMonitor healthMonitor;
  private final ReplicatedLog.Listener listener;
  private final SegmentCatalog catalog;
  private final SparePool spares;
  private final LatenessPolicy latenessPolicy;
  private final LatenessTimer latenessTimer;

  /** A group is absent until it is encoded. */
  private final Long2ObjectMap<GroupPayload> uncommittedGroups = new Long2ObjectOpenHashMap<>();

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The waiters that need no commit, and so overtake the others. */
  private final ArrayDeque<Waiter> barrierWaiters = new ArrayDeque<>();

  /** In the order of their first use, so {@link #current} is the last. */
  private final List<OpenSegment> unsealedSegments = new ArrayList<>();

  private @Nullable OpenSegment current;
  private long lastLsn;
  private long committedLsn;

  /** The last LSN that is known to be older than {@link #MAX_AGE_NANOS}. */
  private long agedLsn;

  /** The last time at which the log committed a group, or was not waiting for any replica. */
  private long lastProgressNanos;

  /** The last time at which the log was not waiting for another rack. */
  private long unblockedNanos;

  private long sampledLsn;
  private long sampleNanos;

  /** The last LSN that was sent to a segment that is not abandoned. */
  private long sentLsn;

  // Every group or barrier sent to a segment takes the next sequence number.
  private long sentSequence;
  private long acknowledgedSequence;
  private long requiredSequence;

  /** That of the last barrier, or 0 if its segment is abandoned. */
  private long barrierSequence;

  private boolean barrierScheduled;
  private boolean isAwaitingLease;
  private boolean closed;

  LogWriter(
      SegmentContext context,
      WriterContext writer,
      ReplicaHealthMonitor healthMonitor,
      LatenessPolicy latenessPolicy,
      ReplicatedLog.Listener listener) {
    this.context = context;
    this.writer = writer;
    this.healthMonitor = healthMonitor;
    this.listener = listener;
    this.sampleNanos = context.getNowNanos();
    this.lastProgressNanos = sampleNanos;
    this.unblockedNanos = sampleNanos;
    this.catalog = new SegmentCatalog(context, healthMonitor, () -> committedLsn, listener);
    this.spares = new SparePool(context, writer, catalog, this::maintainSegments);
    this.latenessPolicy = latenessPolicy;
    this.latenessTimer =
        new LatenessTimer(
            context.loop(),
            latenessPolicy,
            /* timeoutFactor= */ 1,
            this::findOldestCall,
            this::onLateCall);
    context.loop().execute(this::maintainPeriodically);
  }

  @Override
  public long append(ByteBuf records, Runnable onCommit) {
    checkArgument(
        records.readableBytes() <= GroupPayload.MAX_RECORD_BYTES,
        "a group of %s bytes exceeds the limit of %s",
        records.readableBytes(),
        GroupPayload.MAX_RECORD_BYTES);
    long lsn = ++lastLsn;
    if (closed) {
      records.release();
      return lsn;
    }

    waiters.addLast(new Waiter(lsn, 0, context.getNowNanos(), onCommit));
    boolean compress = records.readableBytes() >= context.config().minCompressedBytes();
    if (compress && records.readableBytes() > MAX_INLINE_BYTES) {
      context
          .loop()
          .observe(
              context
                  .loop()
                  .submit(
                      Pool.LOG,
                      () -> GroupPayload.encode(records, true, context.allocator()::ioBuffer)),
              group -> onEncoded(lsn, group));
    } else {
      onEncoded(lsn, GroupPayload.encode(records, compress, context.allocator()::ioBuffer));
    }
    return lsn;
  }

  @Override
  public void confirmOwnership(Runnable onConfirm) {
    if (!closed) {
      requiredSequence = sentSequence + 1;
      waiters.addLast(new Waiter(lastLsn, requiredSequence, context.getNowNanos(), onConfirm));
      scheduleBarrier();
    }
  }

  @Override
  public void awaitBarrier(Runnable onConfirm) {
    if (!closed) {
      barrierWaiters.addLast(new Waiter(0, sentSequence + 1, context.getNowNanos(), onConfirm));
      scheduleBarrier();
    }
  }

  @Override
  public void release(long lsn) {
    if (!closed) {
      catalog.release(Math.min(lsn, committedLsn));
    }
  }

  @Override
  public long retireSegments() {
    long nextFileId = writer.fileIds().getNextId();
    catalog.retireSegments(nextFileId);
    context.loop().execute(this::maintainSegments);
    return nextFileId;
  }

  @Override
  public long getRequiredFlushLsn() {
    return Math.max(agedLsn, catalog.getRequiredFlushLsn());
  }

  @Override
  public long getStallNanos() {
    return Math.max(getWaitNanos(waiters), getWaitNanos(barrierWaiters));
  }

  private long getWaitNanos(ArrayDeque<Waiter> queue) {
    Waiter oldest = queue.peekFirst();
    return oldest == null ? 0 : context.getNowNanos() - oldest.startNanos;
  }

  /**
   * Returns whether, for an RPC timeout, only the eviction of all other racks could have helped.
   */
  boolean isBlockedByOtherRacks() {
    return isWaitingForOtherRacks()
        && context.getNowNanos() - unblockedNanos >= context.config().rpcTimeoutNanos();
  }

  private boolean isWaitingForOtherRacks() {
    return !closed && isWaiting() && writer.placement().areOtherRacksUnusable(lastProgressNanos);
  }

  private boolean isWaiting() {
    return getStallNanos() >= MAINTENANCE_INTERVAL_NANOS || !spares.hasReadySpare();
  }

  void close() {
    closed = true;
    spares.close();
    uncommittedGroups.values().forEach(group -> group.bytes().release());
    uncommittedGroups.clear();
    waiters.clear();
    barrierWaiters.clear();
    unsealedSegments.clear();
    current = null;
  }

  /**
   * Leaves segments that have lost a replica, have a slow one or span too few racks, and keeps a
   * current segment and enough spares.
   */
  void maintainSegments() {
    if (closed) {
      return;
    }
    Placement placement = writer.placement();
    // Recovery must fence every spare, so one within a rack would block it after that rack's loss.
    spares.removeSpares(
        spare ->
            healthMonitor.isDegraded(spare)
                || placement.isBelowMinRackCount(spare.getReplicasList()));
    spares.removeRetiredSpares();
    if (current == null) {
      tryRoll(NO_SERVER, /* allowFallback= */ true);
    } else if (healthMonitor.isDegraded(current.getInfo()) && trySwitch(NO_SERVER)) {
      context.metrics().failureSwitches.increment();
    } else if (placement.isBelowMinRackCount(current.getReplicas())) {
      tryRoll(NO_SERVER, /* allowFallback= */ true);
    } else if (catalog.isRetired(current.getInfo()) && !spares.hasRetiredSpare()) {
      tryRoll(this::isOtherSuspect, /* allowFallback= */ false);
    } else if (current.getReplicas().stream()
            .anyMatch(replica -> placement.isSlow(replica.getServerId()))
        && tryRoll(id -> placement.isSlow(id) || isOtherSuspect(id), /* allowFallback= */ false)) {
      context.metrics().slowRolls.increment();
    } else if (spares.areAllSparesReady()
        && placement.countRacks(current.getReplicas()) < spares.countAvailableRacks()) {
      tryRoll(this::isOtherSuspect, /* allowFallback= */ false);
    }
    sendGroups();
    replenishSpares();
  }

  @Override
  public void onAcknowledged(long sequence) {
    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
    commitGroups();
    sealSegments();
    scheduleBarrier();
    latenessTimer.stopIfIdle();
    completeWaiters();
  }

  private void completeWaiters() {
    if (isAwaitingLease) {
      return;
    }
    if (writer.lease().isExpired()) {
      isAwaitingLease = true;
      writer
          .lease()
          .addRenewalListener(
              () -> {
                isAwaitingLease = false;
                completeWaiters();
              });
      return;
    }
    completeWaiters(barrierWaiters);
    completeWaiters(waiters);
  }

  private void completeWaiters(ArrayDeque<Waiter> queue) {
    Waiter waiter;
    while ((waiter = queue.peekFirst()) != null
        && waiter.lsn <= committedLsn
        && waiter.sequence <= acknowledgedSequence) {
      queue.removeFirst().callback.run();
    }
  }

  @Override
  public void onReplicaFailed(OpenSegment segment, int serverId, IOException failure) {
    if (closed) {
      return;
    }
    if (RpcException.getCode(failure) == Code.FENCED) {
      close();
      listener.onFenced();
      return;
    }
    if (!unsealedSegments.contains(segment)) {
      return;
    }
    if (!segment.isAbandoned()) {
      LOG.info(
          "Leaving segment {}, because its replica on server {} failed: {}",
          ReplicaName.formatId(segment.getFileId()),
          serverId,
          failure.getMessage());
      context.metrics().failureSwitches.increment();
      writer.placement().reportFailure(serverId);
      spares.pauseCreation();
      abandonSegments();
    }
    segment.cancelAppends();
    if (segment.getDurableLsn() < segment.getFirstLsn()) {
      // Removing it now bounds the manifest while one spare after another fails.
      unsealedSegments.remove(segment);
      catalog.remove(segment.getFileId());
    }
    sealSegments();
    maintainSegments();
  }

  private void maintainPeriodically() {
    if (!closed) {
      maintainSegments();
      catalog.maintainManifest();
      healthMonitor.probeSilentRacks();
      writer.lease().requestConfirmations(writer.placement().getLocalServerId());
      updateAgedLsn();
      if (!isWaiting() || spares.isRegistrationPending()) {
        lastProgressNanos = context.getNowNanos();
      }
      if (!isWaitingForOtherRacks()) {
        unblockedNanos = context.getNowNanos();
      }
      context.loop().schedule(MAINTENANCE_INTERVAL_NANOS, this::maintainPeriodically);
    }
  }

  private void updateAgedLsn() {
    if (context.getNowNanos() - sampleNanos >= MAX_AGE_NANOS) {
      agedLsn = sampledLsn;
      sampledLsn = committedLsn;
      sampleNanos = context.getNowNanos();
    }
  }

  private void replenishSpares() {
    spares.replenishSpares(current == null ? List.of() : current.getReplicas());
  }

  private void onEncoded(long lsn, GroupPayload group) {
    if (closed) {
      group.bytes().release();
    } else {
      uncommittedGroups.put(lsn, group);
      sendGroups();
    }
  }

  private void sendGroups() {
    long segmentBytes = context.config().segmentBytes();
    GroupPayload group;
    while ((group = uncommittedGroups.get(sentLsn + 1)) != null) {
      boolean canOverflow = canAppend(group, segmentBytes * OVERFLOW_FACTOR);
      if (!canAppend(group, segmentBytes)) {
        // Growing the current file costs less than a stall on a server that is known to be slow.
        if (tryRoll(canOverflow ? this::isOtherSuspect : NO_SERVER, !canOverflow)) {
          replenishSpares();
        }
      }
      if (current == null || !canAppend(group, segmentBytes * OVERFLOW_FACTOR)) {
        return;
      }
      sentLsn++;
      current.sendGroup(++sentSequence, group);
      latenessTimer.start();
    }
  }

  private boolean canAppend(GroupPayload group, long limitBytes) {
    return current != null
        && current.getLastLsn() == sentLsn
        && current.hasCapacity(group, limitBytes);
  }

  /** A later group replaces a barrier only for those who wait for a sync anyway. */
  private boolean needsBarrier() {
    return requiredSequence > sentSequence
        || (!barrierWaiters.isEmpty()
            && barrierWaiters.getLast().sequence > Math.max(barrierSequence, acknowledgedSequence));
  }

  /** Defers the barrier, so that the calls of one iteration of the loop share it. */
  private void scheduleBarrier() {
    if (barrierScheduled || !needsBarrier()) {
      return;
    }
    barrierScheduled = true;
    context
        .loop()
        .execute(
            () -> {
              barrierScheduled = false;
              if (needsBarrier() && current != null && !current.hasBarrierInFlight()) {
                context.metrics().barriers.increment();
                barrierSequence = ++sentSequence;
                current.sendBarrier(barrierSequence);
                latenessTimer.start();
              }
            });
  }

  private void commitGroups() {
    // A segment's groups count only once all groups before its first one have committed.
    for (boolean advanced = true; advanced; ) {
      advanced = false;
      for (OpenSegment segment : unsealedSegments) {
        while (segment.getFirstLsn() <= committedLsn + 1
            && committedLsn < segment.getDurableLsn()) {
          uncommittedGroups.remove(++committedLsn).bytes().release();
          lastProgressNanos = context.getNowNanos();
          advanced = true;
        }
      }
    }
    sentLsn = Math.max(sentLsn, committedLsn);
  }

  /** Seals the former segments whose groups have all committed, there or on another segment. */
  private void sealSegments() {
    for (int i = unsealedSegments.size() - 1; i >= 0; i--) {
      OpenSegment segment = unsealedSegments.get(i);
      boolean isBarrierPending = !segment.isAbandoned() && segment.hasBarrierInFlight();
      if (segment != current && !isBarrierPending && segment.getLastLsn() <= committedLsn) {
        unsealedSegments.remove(i);
        segment.cancelAppends();
        catalog.sealSegment(segment.getFileId(), segment.getFirstLsn(), segment.getDurableLsn());
      }
    }
  }

  private @Nullable ReplicatedCall findOldestCall() {
    for (OpenSegment segment : unsealedSegments) {
      ReplicatedCall call = segment.getOldestCall();
      if (call != null && !segment.isAbandoned()) {
        return call;
      }
    }
    return null;
  }

  private void onLateCall(ReplicatedCall call) {
    IntList lateServerIds = call.getPendingServerIds();
    lateServerIds.forEach(writer.placement()::reportLate);
    if (trySwitch(lateServerIds::contains)) {
      long nowNanos = context.getNowNanos();
      LOG.info(
          "Switching to a spare segment, because servers {} are late after {} ms",
          lateServerIds,
          NANOSECONDS.toMillis(nowNanos - call.getSentNanos()));
      context.metrics().lateSwitches.increment();
      latenessPolicy.recordSwitch(call, nowNanos);
    }
    maintainSegments();
  }

  /** Returns whether a server is suspected, and the current segment does not use it. */
  private boolean isOtherSuspect(int serverId) {
    return writer.placement().isSuspect(serverId)
        && (current == null
            || current.getReplicas().stream().noneMatch(each -> each.getServerId() == serverId));
  }

  private boolean tryRoll(IntPredicate isExcluded, boolean allowFallback) {
    SegmentInfo spare = spares.takeSpare(isExcluded, allowFallback);
    if (spare != null) {
      activateSpare(spare);
    }
    return spare != null;
  }

  private boolean trySwitch(IntPredicate isExcluded) {
    SegmentInfo spare = spares.takeSpare(isExcluded, /* allowFallback= */ true);
    if (spare != null) {
      abandonSegments();
      activateSpare(spare);
    }
    return spare != null;
  }

  /** Stops relying on the requests in flight, so that their groups and barriers are sent again. */
  private void abandonSegments() {
    unsealedSegments.forEach(OpenSegment::abandon);
    current = null;
    barrierSequence = 0;
    sentLsn = committedLsn;
    if (requiredSequence > acknowledgedSequence) {
      requiredSequence = sentSequence + 1;
    }
  }

  private void activateSpare(SegmentInfo spare) {
    current = new OpenSegment(context, writer, spare, sentLsn + 1, latenessPolicy, this);
    unsealedSegments.add(current);
    sealSegments();
    catalog.markUsed(spare.getFileId(), writer.placement().isMisplaced(spare.getReplicasList()));
    scheduleBarrier();
  }
}
