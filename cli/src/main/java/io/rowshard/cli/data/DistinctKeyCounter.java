package io.rowshard.cli.data;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;

/**
 * Counts distinct keys in bounded memory, by adaptive sampling: whenever the set of their 64-bit
 * hashes exceeds its capacity, it keeps only half of the hash space.
 */
final class DistinctKeyCounter {
  private static final MathContext ESTIMATE_PRECISION = new MathContext(3);

  private final int capacity;
  private final LongSet hashes = new LongOpenHashSet();

  /** The sample holds the hashes with at least this many trailing zero bits. */
  private int samplingBits;

  private byte[] lastKey = new byte[0];
  private boolean isSorted = true;

  /** The number of keys that differ from their predecessor, which is exact for sorted keys. */
  private long upperBound;

  DistinctKeyCounter(int capacity) {
    this.capacity = capacity;
  }

  void addKey(byte[] key) {
    int order = Arrays.compareUnsigned(key, lastKey);
    if (order == 0) {
      return;
    }
    isSorted &= order > 0;
    lastKey = key;
    upperBound++;
    long hash = Hashing.farmHashFingerprint64().hashBytes(key).asLong();
    if (isSampled(hash) && hashes.add(hash) && hashes.size() > capacity) {
      samplingBits++;
      hashes.removeIf((long sampledHash) -> !isSampled(sampledHash));
    }
  }

  boolean isExact() {
    return isSorted || samplingBits == 0;
  }

  long getCount() {
    if (isExact()) {
      return isSorted ? upperBound : hashes.size();
    }
    BigDecimal estimate = BigDecimal.valueOf((long) hashes.size() << samplingBits);
    return Math.min(upperBound, estimate.round(ESTIMATE_PRECISION).longValue());
  }

  private boolean isSampled(long hash) {
    return Long.numberOfTrailingZeros(hash) >= samplingBits;
  }
}
