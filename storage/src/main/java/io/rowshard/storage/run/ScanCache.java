package io.rowshard.storage.run;

import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.RunCache.SectionId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The decoded blocks of repeated scans. A block is admitted only if it is read again before as many
 * other blocks as would have evicted it. A scan that is not repeated, or that exceeds the capacity,
 * thus evicts nothing and leaves no garbage in the old generation. Thread-safe.
 */
final class ScanCache {
  /** A map with a limit on the total weight of its values, which evicts the least recently used. */
  private static final class WeightedMap<V> {
    private final Map<SectionId, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final ToIntFunction<V> weigher;
    private long weightBytes;

    WeightedMap(ToIntFunction<V> weigher) {
      this.weigher = weigher;
    }

    private int getWeightBytes(@Nullable V value) {
      return value == null ? 0 : RunCache.NODE_OVERHEAD_BYTES + weigher.applyAsInt(value);
    }

    void put(SectionId id, V value) {
      weightBytes += getWeightBytes(value) - getWeightBytes(values.put(id, value));
    }

    boolean remove(SectionId id) {
      V removed = values.remove(id);
      weightBytes -= getWeightBytes(removed);
      return removed != null;
    }

    void trim(long capacityBytes) {
      for (Iterator<V> eldest = values.values().iterator();
          weightBytes > capacityBytes && eldest.hasNext();
          eldest.remove()) {
        weightBytes -= getWeightBytes(eldest.next());
      }
    }
  }

  private final LongSupplier capacityBytes;
  private final WeightedMap<byte[]> blocks = new WeightedMap<>(block -> block.length);

  /** The lengths of the blocks that were read once. */
  private final WeightedMap<Integer> candidates = new WeightedMap<>(length -> length);

  /** Call {@link #trim} after {@code capacityBytes} has fallen. */
  ScanCache(LongSupplier capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized byte @Nullable [] peekBlock(SectionId id) {
    return blocks.values.get(id);
  }

  /** Records that a scan has read {@code block} from its file, and may keep a copy. */
  void offerBlock(SectionId id, Slice block) {
    if (recordRead(id, block.getLength())) {
      putBlock(id, block.toByteArray());
    }
  }

  /** Returns whether the block was a candidate. */
  private synchronized boolean recordRead(SectionId id, int length) {
    if (candidates.remove(id)) {
      return true;
    }
    candidates.put(id, length);
    candidates.trim(capacityBytes.getAsLong());
    return false;
  }

  private synchronized void putBlock(SectionId id, byte[] block) {
    blocks.put(id, block);
    trim();
  }

  synchronized void trim() {
    blocks.trim(capacityBytes.getAsLong());
  }
}
