package io.rowshard.client;

import com.google.common.primitives.Ints;
import java.time.Duration;

/**
 * Chooses the byte limit of a scan's pages. They start small, so that a scan that is closed early
 * wastes little, and double while the next one would take at most half of the delivery timeout.
 * They shrink after a page that took longer.
 */
final class PageSizer {
  private static final int FIRST_PAGE_BYTES = 128 << 10;
  private static final int MIN_PAGE_BYTES = 8 << 10;

  private final long deliveryTimeoutNanos;
  private int pageBytes = FIRST_PAGE_BYTES;

  PageSizer(Duration deliveryTimeout) {
    deliveryTimeoutNanos = deliveryTimeout.toNanos();
  }

  int getPageBytes() {
    return pageBytes;
  }

  /**
   * Records that a page of {@code sizeBytes} arrived, or with 0 failed, {@code elapsedNanos} after
   * its request. A page below half of its limit does not show the bandwidth.
   */
  void recordPage(int sizeBytes, long elapsedNanos) {
    long targetNanos = deliveryTimeoutNanos / 2;
    if (elapsedNanos > targetNanos) {
      pageBytes = Math.max(MIN_PAGE_BYTES, Math.min(pageBytes, sizeBytes) / 2);
    } else if (sizeBytes > pageBytes / 2
        && 2.0 * pageBytes / sizeBytes * elapsedNanos <= targetNanos) {
      pageBytes = Ints.saturatedCast(2L * pageBytes);
    }
  }
}
