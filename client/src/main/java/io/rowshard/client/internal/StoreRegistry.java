package io.rowshard.client.internal;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The stores of one client that retain a failure. A writer without one is not referenced, so it
 * needs no close. Thread-safe.
 */
final class StoreRegistry {
  /** Amortizes the scan of all stores in {@link #limitUnreachableWriters}. */
  private static final long SCAN_INTERVAL_BYTES = FailureStore.MAX_LISTED_BYTES / 8;

  /** Each store adds and removes itself. */
  final Set<FailureStore> nonEmptyStores = Collections.synchronizedSet(new LinkedHashSet<>());

  /** The bytes that the stores have listed since the last scan. */
  final AtomicLong addedBytes = new AtomicLong();

  /** Counts the failures that {@link #limitUnreachableWriters} has taken from their writers. */
  final FailureOwner overflowOwner =
      new FailureOwner(new FailureStore(this, /* hasListener= */ false), null, () -> false);

  List<FailureStore> listStores() {
    return List.of(nonEmptyStores.toArray(new FailureStore[0]));
  }

  /**
   * Bounds the memory of the writers that the application can no longer flush. Together they list
   * the oldest {@link FailureStore#MAX_LISTED_BYTES} for the client's close, which counts the rest.
   */
  void limitUnreachableWriters() {
    if (addedBytes.get() < SCAN_INTERVAL_BYTES || addedBytes.getAndSet(0) < SCAN_INTERVAL_BYTES) {
      return;
    }
    long retainedBytes = 0;
    for (FailureStore store : listStores()) {
      if (retainedBytes < FailureStore.MAX_LISTED_BYTES) {
        retainedBytes += store.computeUnreachableBytes();
      } else {
        store.moveCountIfUnreachable(overflowOwner);
      }
    }
  }
}
