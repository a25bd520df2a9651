package io.rowshard.server.write;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The puts and deletes that ranges have logged and acknowledged before they opened. Each is an
 * ordinary {@link MutationRecord} that has not passed duplicate detection. They are applied in log
 * order after the open is committed, exactly as a later owner would replay them.
 */
public final class PendingRecords {
  /** One step applies one chunk. A larger record has a chunk of its own. */
  private static final int MAX_CHUNK_BYTES = 16 << 10;

  /** The heap that a memtable's index takes for a row, apart from its key. */
  private static final int INDEX_BYTES_PER_ROW = 48;

  private final ByteBufAllocator allocator;
  private final MemoryPool memory;
  private final Supplier<RangeSessions.Now> clock;
  private final SlicedExecutor steps;

  /** Chunks of whole records, oldest first. No queue is empty. Not iterated. */
  private final Map<Range, Deque<ByteBuf>> chunksByRange = new HashMap<>();

  /** What those records will take of the memtable limit beyond their size. Not iterated. */
  private final Object2LongOpenHashMap<Range> indexChargeByRange = new Object2LongOpenHashMap<>();

  /**
   * With less than the {@code sliceNanos} of writes, records would arrive faster than they leave.
   */
  public PendingRecords(
      EventLoop loop,
      long sliceNanos,
      ByteBufAllocator allocator,
      MemoryPool memory,
      Supplier<RangeSessions.Now> clock) {
    this.allocator = allocator;
    this.memory = memory;
    this.clock = clock;
    steps = new SlicedExecutor(loop, sliceNanos);
  }

  /** Copies the record that starts at {@code offset} and ends {@code group}. */
  void addRecord(Range range, ByteBuf group, int offset, int keyLength) {
    int length = group.writerIndex() - offset;
    Deque<ByteBuf> chunks = chunksByRange.computeIfAbsent(range, unused -> new ArrayDeque<>());
    if (chunks.isEmpty() || chunks.getLast().writableBytes() < length) {
      // Chunks double, so that thousands of nearly idle ranges take little memory.
      long loggedBytes = range.getLogPosition().getMemtableLogBytes();
      int capacity = (int) Math.max(length, Math.min(loggedBytes, MAX_CHUNK_BYTES));
      chunks.add(allocator.ioBuffer(capacity, capacity));
      memory.charge(capacity);
    }
    chunks.getLast().writeBytes(group, offset, length);
    long indexCharge =
        MemoryBudget.computeMemtableCharge(length, keyLength + INDEX_BYTES_PER_ROW) - length;
    indexChargeByRange.addTo(range, indexCharge);
    memory.charge(indexCharge);
  }

  public boolean hasRecords(Range range) {
    return chunksByRange.containsKey(range);
  }

  /** Returns the chunks of a range that has records. They are valid while it is recovering. */
  List<ByteBuf> listChunks(Range range) {
    return List.copyOf(requireNonNull(chunksByRange.get(range)));
  }

  /**
   * Applies the records of an opening range, with those that it adds meanwhile. Unless the range is
   * dropped first, {@code onApplied} runs in the step that applies the last one.
   */
  public void applyRecords(Range range, Runnable onApplied) {
    if (hasRecords(range)) {
      steps.execute(() -> applyChunk(range, onApplied));
    } else {
      onApplied.run();
    }
  }

  private void applyChunk(Range range, Runnable onApplied) {
    Deque<ByteBuf> chunks = chunksByRange.get(range);
    if (chunks == null) {
      return;
    }
    ByteBuf chunk = chunks.remove();
    if (chunks.isEmpty()) {
      remove(range);
    }
    range
        .getStore()
        .applyRedos(MutationRecord.replay(List.of(chunk), range.getSessions(), clock.get()));
    releaseChunk(chunk);
    applyRecords(range, onApplied);
  }

  /** Frees the memory of a range that is dropped, or has no record left. */
  public void remove(Range range) {
    memory.release(indexChargeByRange.removeLong(range));
    Deque<ByteBuf> chunks = chunksByRange.remove(range);
    if (chunks != null) {
      chunks.forEach(this::releaseChunk);
    }
  }

  private void releaseChunk(ByteBuf chunk) {
    memory.release(chunk.capacity());
    chunk.release();
  }
}
