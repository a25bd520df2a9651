package io.rowshard.client;

import com.google.common.primitives.Ints;
import java.time.Duration;

/**
 * Chooses the byte limit of a scan's pages. They start small, so that a scan that is closed early
 * wastes little, and double while the next one would take at most half of the delivery timeout.
 */
final class PageSizer {
  private static final int FIRST_PAGE_BYTES = 128 << 10;

  private final long deliveryTimeoutNanos;
  private int pageBytes = FIRST_PAGE_BYTES;

  PageSizer(Duration deliveryTimeout) {
    deliveryTimeoutNanos = deliveryTimeout.toNanos();
  }

  int getPageBytes() {
    return pageBytes;
  }

  /** Records that the latest page arrived {@code elapsedNanos} after its request. */
  void recordPage(long elapsedNanos) {
    if (2 * elapsedNanos <= deliveryTimeoutNanos / 2) {
      pageBytes = Ints.saturatedCast(2L * pageBytes);
    }
  }
}
