package io.rowshard.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.BlockBufferPool;
import io.rowshard.storage.run.LookupQueue;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Owns the memory of an engine's loads, and starts the rounds of waiting ranges in order, for one
 * time slice in each iteration of the loop. A round's memory is reserved before it starts, and is
 * returned when its reads have ended and its last load is closed. Confined to the event loop.
 *
 * <p>A round takes at most a quarter of the free memory. Rounds therefore shrink as more ranges
 * load, and a range with a small load does not wait behind the large ones. A mutation that needs
 * more than such a share gets an <em>exclusive</em> round, of which one runs at a time.
 */
final class LoadScheduler {
  private final CoalescedTask poller;
  private final EventLoop loop;
  private final LookupQueue lookupQueue;
  private final BlockBufferPool buffers;
  private final int blockBytes;
  private final MemoryPool filterWrites;
  private final long capacityBytes;
  private final Set<RangeLoader> sharedQueue = new LinkedHashSet<>();
  private final Set<RangeLoader> exclusiveQueue = new LinkedHashSet<>();
  private long sharedBytes;
  private long exclusiveBytes;

  LoadScheduler(StorageConfig config, EventLoop loop, MeterRegistry registry) {
    poller = new CoalescedTask(new SlicedExecutor(loop), this::pollQueues);
    filterWrites = new MemoryPool(loop, 0);
    long readBufferBytes = config.loadBytes() / 4;
    capacityBytes = config.loadBytes() - readBufferBytes;
    this.loop = loop;
    lookupQueue = new LookupQueue(loop, readBufferBytes);
    blockBytes = config.blockBytes();
    // A block ends with the entry that fills it.
    buffers = new BlockBufferPool(config.getMergedBlockBytes() + blockBytes);
    Gauge.builder("rowshard.storage.load.bytes", () -> sharedBytes + exclusiveBytes)
        .description("Memory reserved for the cells that increments and appends read from runs")
        .register(registry);
  }

  /** Returns a context for the lookups of one range. */
  BatchLookup.Context createLookupContext() {
    return new BatchLookup.Context(loop, lookupQueue.createRangeQueue(), buffers, blockBytes);
  }

  /** Returns the queue in which ranges write their combined filters one at a time. */
  MemoryPool getFilterWrites() {
    return filterWrites;
  }

  /** Queues a range that has waiting loads and no running round. */
  void enqueue(RangeLoader range) {
    if (!exclusiveQueue.contains(range)) {
      sharedQueue.add(range);
      schedulePoll();
    }
  }

  /** Removes a range whose loads have all been closed. */
  void remove(RangeLoader range) {
    sharedQueue.remove(range);
    exclusiveQueue.remove(range);
    schedulePoll();
  }

  private void schedulePoll() {
    if (!sharedQueue.isEmpty() || !exclusiveQueue.isEmpty()) {
      poller.requestRun();
    }
  }

  private void pollQueues() {
    if (advanceExclusiveQueue() || advanceSharedQueue()) {
      schedulePoll();
    }
  }

  private boolean advanceExclusiveQueue() {
    if (exclusiveBytes > 0 || exclusiveQueue.isEmpty()) {
      return false;
    }
    RangeLoader range = exclusiveQueue.iterator().next();
    exclusiveQueue.remove(range);
    range.startRound(new Reservation(range.getExclusiveBytes(), true));
    return true;
  }

  private boolean advanceSharedQueue() {
    if (sharedQueue.isEmpty()) {
      return false;
    }
    RangeLoader range = sharedQueue.iterator().next();
    long requiredBytes = range.getRequiredBytes();
    long shareBytes = (capacityBytes - sharedBytes) / 4;
    boolean isExclusive = requiredBytes > capacityBytes / 16;
    if (!isExclusive && requiredBytes > shareBytes) {
      return false;
    }
    sharedQueue.remove(range);
    if (isExclusive) {
      exclusiveQueue.add(range);
    } else {
      range.startRound(new Reservation(shareBytes, false));
    }
    return true;
  }

  /** The memory of one round. */
  final class Reservation {
    private final boolean isExclusive;
    private long byteCount;

    private Reservation(long byteCount, boolean isExclusive) {
      this.isExclusive = isExclusive;
      setBytes(byteCount);
    }

    long getBytes() {
      return byteCount;
    }

    /** Returns the memory above {@code neededBytes} to the scheduler. */
    void shrinkTo(long neededBytes) {
      setBytes(Math.min(byteCount, neededBytes));
      schedulePoll();
    }

    void release() {
      shrinkTo(0);
    }

    private void setBytes(long newByteCount) {
      if (isExclusive) {
        exclusiveBytes = newByteCount;
      } else {
        sharedBytes += newByteCount - byteCount;
      }
      byteCount = newByteCount;
    }
  }
}
