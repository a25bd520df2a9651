package io.rowshard.storage.run;

import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A split block Bloom filter, with the salts of Apache Parquet's: a key sets one bit in each word
 * of one 32-byte block, so a probe touches one block of memory.
 */
final class BloomFilter {
  static final int BLOCK_BYTES = 32;

  /** Sixteen bits for each key, because a new counter probes the filters of all runs. */
  private static final int KEYS_PER_BLOCK = 16;

  private static final int[] SALTS = {
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
  };

  private BloomFilter() {}

  static byte[] build(LongList hashes) {
    byte[] filter = new byte[(hashes.size() / KEYS_PER_BLOCK + 1) * BLOCK_BYTES];
    for (int index = 0; index < hashes.size(); index++) {
      long hash = hashes.getLong(index);
      int offset = getBlockOffset(hash, filter.length);
      for (int salt : SALTS) {
        Bytes.setInt(filter, offset, Bytes.getInt(filter, offset) | getMask(hash, salt));
        offset += Integer.BYTES;
      }
    }
    return filter;
  }

  static boolean mightContain(Slice filter, long hash) {
    return filter.getLength() < BLOCK_BYTES
        || mightContain(
            filter.getArray(), filter.getOffset() + getBlockOffset(hash, filter.getLength()), hash);
  }

  /** Tests {@code hash} against its block, which is at {@code blockOffset}. */
  static boolean mightContain(byte[] array, int blockOffset, long hash) {
    int offset = blockOffset;
    for (int salt : SALTS) {
      if ((Bytes.getInt(array, offset) & getMask(hash, salt)) == 0) {
        return false;
      }
      offset += Integer.BYTES;
    }
    return true;
  }

  /** Returns which of {@code count} equal intervals of hashes contains {@code hash}. */
  static int scaleHash(long hash, int count) {
    return (int) (((hash >>> 32) * count) >>> 32);
  }

  private static int getBlockOffset(long hash, int filterBytes) {
    return scaleHash(hash, filterBytes / BLOCK_BYTES) * BLOCK_BYTES;
  }

  private static int getMask(long hash, int salt) {
    return 1 << (((int) hash * salt) >>> 27);
  }
}
