package io.rowshard.storage.compaction;

import io.rowshard.protocol.proto.GarbageSample;
import io.rowshard.protocol.proto.SampledItem;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Estimates the garbage of one run from its {@link GarbageSample} and those of newer runs. It takes
 * 20 bytes for each item, which is usually 4 to 6 KiB.
 *
 * <p>Every run samples an item if its hash is below a threshold. Two runs therefore both sample it
 * with the lesser of their probabilities, and its size divided by that is an unbiased estimate.
 */
public final class GarbageEstimate {
  private final long[] hashes;
  private final float[] rawBytes;
  private final float[] probabilities;
  private final BitSet hidingIndexes = new BitSet();

  /** For each item, the highest probability of a newer item that hides it, or 0. */
  private final float[] newerProbabilities;

  private final double totalBytes;
  private final double tombstoneShare;
  private double hiddenShare;

  /** Copies the {@code sample} of a run whose rows take {@code rowBytes} before compression. */
  public GarbageEstimate(GarbageSample sample, long rowBytes) {
    int count = sample.getItemsCount();
    hashes = new long[count];
    rawBytes = new float[count];
    probabilities = new float[count];
    newerProbabilities = new float[count];
    for (int index = 0; index < count; index++) {
      SampledItem item = sample.getItems(index);
      hashes[index] = item.getHash();
      rawBytes[index] = (float) item.getRawBytes();
      probabilities[index] = item.getProbability();
      hidingIndexes.set(index, item.getHidesOlder());
    }
    totalBytes = (double) Math.max(1, rowBytes);
    tombstoneShare = sample.getTombstoneBytes() / totalBytes;
  }

  /** Returns the share of the rows' bytes that the runs given to {@link #compareWith} hide. */
  public double getHiddenShare() {
    return hiddenShare;
  }

  public double getTombstoneShare() {
    return tombstoneShare;
  }

  /** Records what the run of the {@code newer} estimate overwrites or deletes. */
  public void compareWith(GarbageEstimate newer) {
    double hiddenBytes = 0;
    for (int index = 0; index < hashes.length; index++) {
      int newerIndex = Arrays.binarySearch(newer.hashes, hashes[index]);
      if (newerIndex >= 0 && newer.hidingIndexes.get(newerIndex)) {
        newerProbabilities[index] =
            Math.max(newerProbabilities[index], newer.probabilities[newerIndex]);
      }
      if (newerProbabilities[index] > 0) {
        hiddenBytes += rawBytes[index] / Math.min(probabilities[index], newerProbabilities[index]);
      }
    }
    // An overwritten cell of a deleted row counts twice, which only advances a merge.
    hiddenShare = Math.min(1, hiddenBytes / totalBytes);
  }
}
