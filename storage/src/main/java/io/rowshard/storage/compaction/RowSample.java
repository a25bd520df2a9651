package io.rowshard.storage.compaction;

import io.rowshard.protocol.proto.RunSample;
import io.rowshard.protocol.proto.SampledRow;

/**
 * Estimates the garbage among one run's rows. Every run samples the rows with the least key hashes,
 * so two samples show which rows both runs have. It takes about 3 KiB. It is less exact than {@link
 * GarbageEstimate}, which needs format version 4 in both runs.
 */
public final class RowSample {
  private static final byte HIDES_OLDER = 1;
  private static final byte TOMBSTONE = 2;

  private final long[] keyHashes;
  private final float[] rawBytes;
  private final int[] cellCounts;
  private final int[] firstColumnHashes;
  private final byte[] flags;

  /** For each row, the largest share of its cells that one newer run hides. */
  private final float[] hiddenShares;

  /** The sample has every row of its run up to this key hash. */
  private final long maxKeyHash;

  /** Likewise, of all newer samples. Above it, they may lack a row that their runs have. */
  private long maxComparedKeyHash = Long.MAX_VALUE;

  private double hiddenShare;
  private final double tombstoneShare;

  /** Copies the {@code sample} of a run that has {@code rowCount} rows. */
  public RowSample(RunSample sample, long rowCount) {
    int count = sample.getRowsCount();
    keyHashes = new long[count];
    rawBytes = new float[count];
    cellCounts = new int[count];
    firstColumnHashes = new int[count];
    flags = new byte[count];
    hiddenShares = new float[count];
    double totalBytes = 0;
    double tombstoneBytes = 0;
    for (int index = 0; index < count; index++) {
      SampledRow row = sample.getRows(index);
      keyHashes[index] = row.getKeyHash();
      rawBytes[index] = (float) row.getRawBytes();
      cellCounts[index] = row.getCellCount();
      firstColumnHashes[index] = row.getFirstColumnHash();
      flags[index] =
          (byte) ((row.getHidesOlder() ? HIDES_OLDER : 0) | (row.getTombstone() ? TOMBSTONE : 0));
      totalBytes += rawBytes[index];
      tombstoneBytes += row.getTombstone() ? rawBytes[index] / Math.max(1, row.getCellCount()) : 0;
    }
    maxKeyHash = count == 0 || count == rowCount ? Long.MAX_VALUE : keyHashes[count - 1];
    tombstoneShare = tombstoneBytes / Math.max(1, totalBytes);
  }

  /** Returns the share of the rows' bytes that the runs given to {@link #compareWith} hide. */
  public double getHiddenShare() {
    return hiddenShare;
  }

  public double getTombstoneShare() {
    return tombstoneShare;
  }

  /** Records what the run of the {@code newer} sample overwrites or deletes. */
  public void compareWith(RowSample newer) {
    maxComparedKeyHash = Math.min(maxComparedKeyHash, newer.maxKeyHash);
    double totalBytes = 0;
    double hiddenBytes = 0;
    double comparedShare = 0;
    int newerIndex = 0;
    for (int index = 0; index < keyHashes.length; index++) {
      while (newerIndex < newer.keyHashes.length
          && newer.keyHashes[newerIndex] < keyHashes[index]) {
        newerIndex++;
      }
      if (newerIndex < newer.keyHashes.length && newer.keyHashes[newerIndex] == keyHashes[index]) {
        hiddenShares[index] =
            Math.max(hiddenShares[index], estimateHiddenShare(index, newer, newerIndex));
      }
      totalBytes += rawBytes[index];
      hiddenBytes += rawBytes[index] * hiddenShares[index];
      if (keyHashes[index] <= maxComparedKeyHash) {
        comparedShare = hiddenBytes / totalBytes;
      }
    }
    hiddenShare = Math.max(comparedShare, hiddenBytes / Math.max(1, totalBytes));
  }

  /** A version that starts at another column, and deletes none, probably adds to a wide row. */
  private float estimateHiddenShare(int index, RowSample newer, int newerIndex) {
    if ((newer.flags[newerIndex] & HIDES_OLDER) != 0 || cellCounts[index] == 0) {
      return 1;
    }
    return (newer.flags[newerIndex] & TOMBSTONE) != 0
            || newer.firstColumnHashes[newerIndex] == firstColumnHashes[index]
        ? Math.min(1, (float) newer.cellCounts[newerIndex] / cellCounts[index])
        : 0;
  }
}
