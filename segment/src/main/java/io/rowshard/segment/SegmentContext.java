package io.rowshard.segment;

import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.EventLoop;

/** The services that every part of this module uses. */
record SegmentContext(
    SegmentConfig config, EventLoop loop, ByteBufAllocator allocator, SegmentMetrics metrics) {
  long getNowNanos() {
    return loop.getMonotonicNanos();
  }
}
