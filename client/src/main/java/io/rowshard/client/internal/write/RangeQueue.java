package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.client.RangeEpoch;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one range at one location, in sequence order. It exists only while the
 * range has pending or unknown writes. When the location changes, the writes move to a new queue,
 * and whatever still refers to this one finds it empty.
 */
final class RangeQueue {
  /** Where the {@link ServerQueue} holds this queue. */
  enum State {
    IDLE,
    READY,
    IN_FLIGHT,
    /** It waits until the server reports that the range takes writes. */
    REFUSED
  }

  final String table;
  final int tableId;
  final long rangeId;
  final int epoch;
  final RangeEpoch rangeEpoch;
  final ServerQueue server;

  State state = State.IDLE;

  /** The number of this queue's writes in the one request that holds it. */
  int sentCount;

  /** The lowest {@link PendingWrite#firstEpoch} of those writes. */
  RangeEpoch sentFirstEpoch;

  long progressNanos = Long.MIN_VALUE;
  @Nullable String lastRefusal;

  /** Whether the range itself refused all writes of the last attempt. */
  boolean isRefusing;

  /** Set while the range is stalled. An empty range is never stalled. */
  StallPolicy.@Nullable Share share;

  private final Consumer<RangeQueue> releaseListener;

  private @Nullable PendingWrite head;
  private @Nullable PendingWrite tail;
  private long sizeBytes;

  private @Nullable Long2ObjectSortedMap<UnknownWrite> unknownWrites;

  RangeQueue(
      String table,
      int tableId,
      long rangeId,
      int epoch,
      ServerQueue server,
      Consumer<RangeQueue> releaseListener) {
    this.table = table;
    this.tableId = tableId;
    this.rangeId = rangeId;
    this.epoch = epoch;
    rangeEpoch = new RangeEpoch(rangeId, epoch);
    sentFirstEpoch = rangeEpoch;
    this.server = server;
    this.releaseListener = releaseListener;
  }

  @Nullable PendingWrite getHead() {
    return head;
  }

  /** Returns the sequence of the oldest write, or 0 if there is none. */
  long getHeadSequence() {
    return head == null ? 0 : head.sequence;
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
    lastRefusal = null;
    isRefusing = false;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void add(PendingWrite write) {
    write.queue = this;
    write.tableId = tableId;
    write.previousInRange = tail;
    if (tail == null) {
      head = write;
    } else {
      tail.nextInRange = write;
    }
    tail = write;
    addBytes(write.getSizeBytes());
    if (share != null) {
      share.addWrite(write);
    }
  }

  void remove(PendingWrite write) {
    if (write.previousInRange == null) {
      head = write.nextInRange;
    } else {
      write.previousInRange.nextInRange = write.nextInRange;
    }
    if (write.nextInRange == null) {
      tail = write.previousInRange;
    } else {
      write.nextInRange.previousInRange = write.previousInRange;
    }
    write.previousInRange = null;
    write.nextInRange = null;
    write.queue = null;
    addBytes(-write.getSizeBytes());
    if (share != null) {
      share.releaseBytes(write.getSizeBytes());
    }
    if (head == null) {
      share = null;
    }
  }

  /** Moves all writes to the end of {@code target}. */
  void drainTo(List<PendingWrite> target) {
    while (head != null) {
      target.add(head);
      remove(head);
    }
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    server.sizeBytes += deltaBytes;
  }

  /** Returns, in sequence order, the writes whose outcomes requests must not acknowledge. */
  Collection<UnknownWrite> getUnknownWrites() {
    return unknownWrites == null ? List.of() : unknownWrites.values();
  }

  void addUnknownWrite(UnknownWrite write) {
    write.queue = this; // First, so that a restart lists the write again if the rest throws.
    if (unknownWrites == null) {
      unknownWrites = new Long2ObjectAVLTreeMap<>();
    }
    unknownWrites.put(write.sequence, write);
  }

  void removeUnknownWrite(UnknownWrite write) {
    requireNonNull(unknownWrites).remove(write.sequence);
    write.queue = null;
    releaseIfUnused();
  }

  void releaseIfUnused() {
    if (state == State.IDLE && head == null && getUnknownWrites().isEmpty()) {
      releaseListener.accept(this);
    }
  }
}
