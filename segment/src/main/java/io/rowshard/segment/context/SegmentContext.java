package io.rowshard.segment.context;

import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.SegmentConfig;

/** The services that every part of this module uses. */
public record SegmentContext(
    SegmentConfig config,
    EventLoop loop,
    ByteBufAllocator allocator,
    SegmentMetrics metrics,
    IoScheduler scheduler) {
  public SegmentContext(
      SegmentConfig config, EventLoop loop, ByteBufAllocator allocator, SegmentMetrics metrics) {
    this(config, loop, allocator, metrics, new IoScheduler(loop));
  }

  public long getNowNanos() {
    return loop.getMonotonicNanos();
  }
}
