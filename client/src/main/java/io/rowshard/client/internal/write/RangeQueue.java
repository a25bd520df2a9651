package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.internal.health.BufferShare;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one range at one location, in sequence order. It exists only while the
 * range has pending or unknown writes. When the location changes, the writes move to a new queue,
 * and whatever still refers to this one finds it empty.
 */
public final class RangeQueue {
  public final String table;
  public final int tableId;
  public final long rangeId;
  public final int epoch;
  public final ServerQueue server;

  /** Whether the queue is in its server's ready list, in a request, or backing off. */
  boolean isBusy;

  /** The number of this queue's writes in the one request that holds it. */
  int sentCount;

  int refusalCount;
  public long firstRefusalNanos;
  @Nullable String lastRefusal;

  private @Nullable PendingWrite head;
  private @Nullable PendingWrite tail;
  private long sizeBytes;
  private BufferShare share;
  private @Nullable Long2ObjectSortedMap<UnknownWrite> unknownWrites;

  RangeQueue(String table, int tableId, long rangeId, int epoch, ServerQueue server) {
    this.table = table;
    this.tableId = tableId;
    this.rangeId = rangeId;
    this.epoch = epoch;
    this.server = server;
    this.share = server.share;
  }

  @Nullable PendingWrite getHead() {
    return head;
  }

  /** Returns the sequence of the oldest write, or 0 if there is none. */
  long getHeadSequence() {
    return head == null ? 0 : head.sequence;
  }

  void recordRefusal(String reason, long nowNanos) {
    if (refusalCount++ == 0) {
      firstRefusalNanos = nowNanos;
    }
    lastRefusal = reason;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public BufferShare getShare() {
    return share;
  }

  /** Charges this queue's bytes to {@code newShare} from now on. */
  public void setShare(BufferShare newShare) {
    share.add(-sizeBytes);
    share = newShare;
    share.add(sizeBytes);
  }

  public void add(PendingWrite write) {
    write.queue = this;
    write.previousInRange = tail;
    if (tail == null) {
      head = write;
    } else {
      tail.nextInRange = write;
    }
    tail = write;
    addBytes(write.getSizeBytes());
  }

  public void remove(PendingWrite write) {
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
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    share.add(deltaBytes);
  }

  /** Returns, in sequence order, the writes whose outcomes requests must not acknowledge. */
  Collection<UnknownWrite> getUnknownWrites() {
    return unknownWrites == null ? List.of() : unknownWrites.values();
  }

  void addUnknownWrite(UnknownWrite write) {
    if (unknownWrites == null) {
      unknownWrites = new Long2ObjectAVLTreeMap<>();
    }
    unknownWrites.put(write.sequence, write);
    write.queue = this;
  }

  void removeUnknownWrite(UnknownWrite write) {
    requireNonNull(unknownWrites).remove(write.sequence);
    write.queue = null;
  }

  boolean isUnused() {
    return !isBusy && head == null && getUnknownWrites().isEmpty();
  }
}
