package io.rowshard.storage.compaction;

import io.rowshard.protocol.proto.GarbageSample;
import io.rowshard.protocol.proto.SampledItem;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates the garbage of one run from its {@link GarbageSample} and those of newer runs.
 *
 * <p>Every run samples an item if its hash is below a threshold. Two runs therefore both sample it
 * with the lesser of their probabilities, and its size divided by that is an unbiased estimate.
 *
 * <p>Every open run has an estimate, so an item is packed into 64 bits, and all usually take 2 KiB.
 * A weight is the inverse of a probability. {@code newerWeight} is the least of the newer items
 * that hide this one, or {@link #NOT_HIDDEN}.
 *
 * <pre>
 * item: lowHashBits:33 hidesOlder:1 rawBytes:10 weight:10 newerWeight:10
 * </pre>
 */
public final class GarbageEstimate {
  private static final int CODE_BITS = 10;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int NOT_HIDDEN = CODE_MASK;
  private static final int NEWER_WEIGHT_SHIFT = 0;
  private static final int WEIGHT_SHIFT = CODE_BITS;
  private static final int RAW_BYTES_SHIFT = 2 * CODE_BITS;
  private static final long HIDES_OLDER = 1L << (3 * CODE_BITS);
  private static final int HASH_SHIFT = 3 * CODE_BITS + 1;

  /** Covers the hash and {@link #HIDES_OLDER}. */
  private static final long KEY_MASK = -HIDES_OLDER;

  /** A filter with one bit for each prefix of this length lets about 2% of the items pass. */
  private static final int FILTER_BITS = 14;

  /** A code is a logarithm to this base. It covers 1 to 10^13, with an error of at most 1.5%. */
  private static final double CODE_BASE = 1.03;

  private static final double LOG_OF_CODE_BASE = StrictMath.log(CODE_BASE);

  private static final double[] VALUES_BY_CODE =
      IntStream.range(0, NOT_HIDDEN).mapToDouble(code -> StrictMath.pow(CODE_BASE, code)).toArray();

  /** Ascending by the bits of {@link #KEY_MASK}. */
  private final long[] items;

  private final double totalBytes;
  private final double tombstoneShare;
  private double hiddenShare;

  /** Copies the {@code sample} of a run whose rows take {@code rowBytes} before compression. */
  public GarbageEstimate(GarbageSample sample, long rowBytes) {
    items = new long[sample.getItemsCount()];
    Arrays.setAll(items, index -> packItem(sample.getItems(index)));
    Arrays.sort(items);
    totalBytes = (double) Math.max(1, rowBytes);
    tombstoneShare = sample.getTombstoneBytes() / totalBytes;
  }

  /** The high bits of a hash select the item, so only the low ones are uniform. */
  private static long packItem(SampledItem item) {
    return (item.getHash() << HASH_SHIFT)
        | (item.getHidesOlder() ? HIDES_OLDER : 0)
        | (encodeValue((double) item.getRawBytes()) << RAW_BYTES_SHIFT)
        | (encodeValue(1.0 / item.getProbability()) << WEIGHT_SHIFT)
        | NOT_HIDDEN;
  }

  private static long encodeValue(double value) {
    long code = Math.round(StrictMath.log(value) / LOG_OF_CODE_BASE);
    return Math.max(0, Math.min(NOT_HIDDEN - 1, code));
  }

  private static int getCode(long item, int shift) {
    return (int) (item >>> shift) & CODE_MASK;
  }

  /** Returns the share of the rows' bytes that newer runs hide; see {@link #hideItemsOf}. */
  public double getHiddenShare() {
    return hiddenShare;
  }

  public double getTombstoneShare() {
    return tombstoneShare;
  }

  /** Records in each of {@code olderEstimates} what this run overwrites or deletes. */
  public void hideItemsOf(List<GarbageEstimate> olderEstimates) {
    // Most items are in no other run, and one predictable branch excludes them.
    long[] filter = new long[(1 << FILTER_BITS) / Long.SIZE];
    for (long item : items) {
      filter[getFilterBit(item) / Long.SIZE] |= 1L << getFilterBit(item);
    }
    for (GarbageEstimate older : olderEstimates) {
      boolean hasChanged = false;
      for (int index = 0; index < older.items.length; index++) {
        int bit = getFilterBit(older.items[index]);
        if ((filter[bit / Long.SIZE] & (1L << bit)) != 0) {
          hasChanged |= older.tryHideItem(index, items);
        }
      }
      if (hasChanged) {
        older.updateHiddenShare();
      }
    }
  }

  private static int getFilterBit(long item) {
    return (int) (item >>> (Long.SIZE - FILTER_BITS));
  }

  private boolean tryHideItem(int index, long[] newerItems) {
    long hidingKey = (items[index] & KEY_MASK) | HIDES_OLDER;
    int searchResult = Arrays.binarySearch(newerItems, hidingKey);
    int newerIndex = searchResult < 0 ? ~searchResult : searchResult;
    if (newerIndex == newerItems.length || (newerItems[newerIndex] & KEY_MASK) != hidingKey) {
      return false;
    }
    int newerCode =
        Math.min(
            getCode(items[index], NEWER_WEIGHT_SHIFT),
            getCode(newerItems[newerIndex], WEIGHT_SHIFT));
    items[index] = (items[index] & ~CODE_MASK) | newerCode;
    return true;
  }

  private void updateHiddenShare() {
    double hiddenBytes = 0;
    for (long item : items) {
      int newerCode = getCode(item, NEWER_WEIGHT_SHIFT);
      if (newerCode != NOT_HIDDEN) {
        hiddenBytes +=
            VALUES_BY_CODE[getCode(item, RAW_BYTES_SHIFT)]
                * VALUES_BY_CODE[Math.max(getCode(item, WEIGHT_SHIFT), newerCode)];
      }
    }
    // An overwritten cell of a deleted row counts twice, which only advances a merge.
    hiddenShare = Math.min(1, hiddenBytes / totalBytes);
  }
}
