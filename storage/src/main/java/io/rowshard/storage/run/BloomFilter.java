package io.rowshard.storage.run;

import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A split block Bloom filter, with the salts of Apache Parquet's: a key sets one bit in each word
 * of one 32-byte block, so a probe touches one block of memory.
 */
final class BloomFilter {
  private static final int BLOCK_BYTES = 32;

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
    if (filter.getLength() < BLOCK_BYTES) {
      return true;
    }
    int offset = filter.getOffset() + getBlockOffset(hash, filter.getLength());
    for (int salt : SALTS) {
      if ((Bytes.getInt(filter.getArray(), offset) & getMask(hash, salt)) == 0) {
        return false;
      }
      offset += Integer.BYTES;
    }
    return true;
  }

  private static int getBlockOffset(long hash, int filterBytes) {
    return (int) (((hash >>> 32) * (filterBytes / BLOCK_BYTES)) >>> 32) * BLOCK_BYTES;
  }

  private static int getMask(long hash, int salt) {
    return 1 << (((int) hash * salt) >>> 27);
  }
}
