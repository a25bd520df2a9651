package io.rowshard.gateway;

import com.google.common.primitives.Ints;
import io.grpc.Status;
import java.util.concurrent.Semaphore;

/** Bounds the heap of all parsed requests and pending mutations. Thread-safe. */
final class MemoryBudget {
  private final int capacityBytes;
  private final Semaphore freeBytes;

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = Ints.saturatedCast(capacityBytes);
    freeBytes = new Semaphore(this.capacityBytes, /* fair= */ true);
  }

  /**
   * Blocks until {@code bytes} are free, and returns the amount to release. A request above the
   * capacity takes all of it.
   *
   * @throws io.grpc.StatusRuntimeException if the current thread's call is cancelled first
   */
  int acquireBytes(long bytes) {
    int acquiredBytes = (int) Math.min(bytes, capacityBytes);
    CallInterrupter.runInterruptibly(
        () -> {
          try {
            freeBytes.acquire(acquiredBytes);
          } catch (InterruptedException e) {
            throw Status.CANCELLED.withCause(e).asRuntimeException();
          }
        });
    return acquiredBytes;
  }

  void releaseBytes(int bytes) {
    freeBytes.release(bytes);
  }

  /** Returns whether more than half of the capacity is in use. */
  boolean isUnderPressure() {
    return getUsedBytes() > capacityBytes / 2;
  }

  int getUsedBytes() {
    return capacityBytes - freeBytes.availablePermits();
  }
}
