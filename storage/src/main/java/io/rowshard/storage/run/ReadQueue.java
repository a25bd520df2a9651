package io.rowshard.storage.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Grants memory to the reads of each owner in their order of arrival, and to the owners in turn. A
 * read that needs more than the capacity runs alone. Confined to the event loop.
 */
public final class ReadQueue {
  /** One read's claim on memory. */
  public final class Reservation {
    private final long ownerId;
    private long byteCount;
    private final CompletableFuture<Void> grant = new CompletableFuture<>();
    private boolean isGranted;

    private Reservation(long ownerId, long byteCount) {
      this.ownerId = ownerId;
      this.byteCount = byteCount;
    }

    /** Completes when the read may use the memory, or fails if it is released before that. */
    public CompletableFuture<Void> awaitGrant() {
      return grant;
    }

    /**
     * Adds {@code extraBytes} to the claim, and returns whether it could. A granted reservation
     * takes free memory ahead of the waiting ones.
     */
    public boolean tryGrow(long extraBytes) {
      if (isGranted) {
        if (reservedBytes > byteCount && reservedBytes + extraBytes > capacityBytes) {
          return false;
        }
        reservedBytes += extraBytes;
      }
      byteCount += extraBytes;
      return true;
    }

    /** Frees the memory, or leaves the queue. Later calls have no effect. */
    public void release() {
      if (isGranted) {
        isGranted = false;
        reservedBytes -= byteCount;
      } else if (waiting.remove(ownerId, this)) {
        grant.completeExceptionally(
            new IOException(
                "the server is overloaded: reads of large rows hold %d bytes, and %d more wait"
                    .formatted(reservedBytes, waiting.size())));
      }
      if (!waiting.isEmpty()) {
        loop.execute(ReadQueue.this::grantMemory);
      }
    }
  }

  private final EventLoop loop;
  private final long capacityBytes;

  /** By owner, in the order of their turns. */
  private final ListMultimap<Long, Reservation> waiting =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  private long reservedBytes;

  public ReadQueue(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Queues a read in a queue that does not distinguish owners. */
  Reservation reserve(long byteCount) {
    return reserve(0, byteCount);
  }

  public Reservation reserve(long ownerId, long byteCount) {
    Reservation reservation = new Reservation(ownerId, byteCount);
    waiting.put(ownerId, reservation);
    grantMemory();
    return reservation;
  }

  private void grantMemory() {
    while (!waiting.isEmpty()) {
      Reservation next = waiting.values().iterator().next();
      if (reservedBytes > 0 && reservedBytes + next.byteCount > capacityBytes) {
        return;
      }
      waiting.putAll(next.ownerId, Iterables.skip(waiting.removeAll(next.ownerId), 1));
      next.isGranted = true;
      reservedBytes += next.byteCount;
      next.grant.complete(null);
    }
  }

  public int getWaitingCount() {
    return waiting.size();
  }

  public int getWaitingCount(long ownerId) {
    return waiting.get(ownerId).size();
  }
}
