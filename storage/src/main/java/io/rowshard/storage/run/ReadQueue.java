package io.rowshard.storage.run;

import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Grants memory to reads in their order of arrival. A read that needs more than the capacity runs
 * alone. Confined to the event loop.
 */
public final class ReadQueue {
  /** One read's claim on memory. */
  public final class Reservation {
    private final long byteCount;
    private final CompletableFuture<Void> grant = new CompletableFuture<>();
    private boolean isGranted;

    private Reservation(long byteCount) {
      this.byteCount = byteCount;
    }

    /** Completes when the read may use the memory, or fails if it is released before that. */
    public CompletableFuture<Void> awaitGrant() {
      return grant;
    }

    /** Frees the memory, or leaves the queue. Later calls have no effect. */
    public void release() {
      if (isGranted) {
        isGranted = false;
        reservedBytes -= byteCount;
      } else if (waiting.remove(this)) {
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
  private final Deque<Reservation> waiting = new ArrayDeque<>();
  private long reservedBytes;

  public ReadQueue(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  public Reservation reserve(long byteCount) {
    Reservation reservation = new Reservation(byteCount);
    waiting.add(reservation);
    grantMemory();
    return reservation;
  }

  private void grantMemory() {
    while (!waiting.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiting.element().byteCount <= capacityBytes)) {
      Reservation next = waiting.remove();
      next.isGranted = true;
      reservedBytes += next.byteCount;
      next.grant.complete(null);
    }
  }

  public int getWaitingCount() {
    return waiting.size();
  }
}
