package io.rowshard.storage.run;

import com.google.common.math.Quantiles;
import io.rowshard.protocol.proto.GarbageSample;
import io.rowshard.protocol.proto.SampledItem;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * Samples a run's cells and rows by their hashes, so that different runs select the same ones. Some
 * are selected by size, because they may become garbage. Others are selected regardless of size,
 * because a small item can hide a large one.
 */
final class GarbageSampleBuilder {
  private static final int SIZE_SAMPLE_COUNT = 64;
  private static final int UNIFORM_SAMPLE_COUNT = 128;

  /** What a sampled item is. Items of one kind are offered to the same reservoirs. */
  private enum Kind {
    VALUE,
    TOMBSTONE,
    ROW_DELETE,
    ROW_UPDATE
  }

  private final Reservoir cellsBySize = new Reservoir(/* isWeighted= */ true);
  private final Reservoir rowsBySize = new Reservoir(/* isWeighted= */ true);
  private final Reservoir uniformValues = new Reservoir(/* isWeighted= */ false);
  private final Reservoir uniformTombstones = new Reservoir(/* isWeighted= */ false);
  private final Reservoir uniformRowDeletes = new Reservoir(/* isWeighted= */ false);
  private long tombstoneBytes;

  /** {@code rawBytes} includes the cell's share of its entry's key and headers. */
  void addCell(long keyHash, VersionCursor cell, long rawBytes) {
    boolean isTombstone = cell.hasFlag(Version.CELL_TOMBSTONE);
    // A merge may keep a delete marker, and would be repeated if that counted as garbage.
    tombstoneBytes += isTombstone && !cell.isDeleteMarker() ? rawBytes : 0;
    long hash = HashCommon.murmurHash3(31 * keyHash + cell.getName().computeHash());
    Kind kind = isTombstone ? Kind.TOMBSTONE : Kind.VALUE;
    cellsBySize.offerItem(hash, rawBytes, kind);
    (isTombstone ? uniformTombstones : uniformValues).offerItem(hash, rawBytes, kind);
  }

  void addRow(long keyHash, long rawBytes, boolean hidesOlder, boolean hasCells) {
    tombstoneBytes += hasCells ? 0 : rawBytes;
    rowsBySize.offerItem(keyHash, rawBytes, hidesOlder ? Kind.ROW_DELETE : Kind.ROW_UPDATE);
    if (hidesOlder) {
      uniformRowDeletes.offerItem(keyHash, rawBytes, Kind.ROW_DELETE);
    }
  }

  GarbageSample buildSample() {
    List<Reservoir> reservoirs =
        List.of(cellsBySize, rowsBySize, uniformValues, uniformTombstones, uniformRowDeletes);
    reservoirs.forEach(Reservoir::discardExcessItems);
    long[] hashes = new long[reservoirs.stream().mapToInt(reservoir -> reservoir.count).sum()];
    int hashCount = 0;
    for (Reservoir reservoir : reservoirs) {
      System.arraycopy(reservoir.hashes, 0, hashes, hashCount, reservoir.count);
      hashCount += reservoir.count;
    }
    Arrays.sort(hashes);
    SampledItem[] items = new SampledItem[hashCount];
    for (Reservoir reservoir : reservoirs) {
      for (int index = 0; index < reservoir.count; index++) {
        // The search ends at the same element for each copy of a hash.
        int rank = Arrays.binarySearch(hashes, reservoir.hashes[index]);
        if (items[rank] == null) {
          items[rank] = encodeItem(reservoir, index);
        }
      }
    }
    GarbageSample.Builder sample = GarbageSample.newBuilder().setTombstoneBytes(tombstoneBytes);
    for (SampledItem item : items) {
      if (item != null) {
        sample.addItems(item);
      }
    }
    return sample.build();
  }

  private SampledItem encodeItem(Reservoir reservoir, int index) {
    long rawBytes = reservoir.sizes[index];
    Kind kind = reservoir.kinds[index];
    double probability =
        switch (kind) {
          case VALUE -> computeProbability(cellsBySize, uniformValues, rawBytes);
          case TOMBSTONE -> computeProbability(cellsBySize, uniformTombstones, rawBytes);
          case ROW_DELETE -> computeProbability(rowsBySize, uniformRowDeletes, rawBytes);
          case ROW_UPDATE -> rowsBySize.computeProbability(rawBytes);
        };
    return SampledItem.newBuilder()
        .setHash(reservoir.hashes[index])
        .setRawBytes(rawBytes)
        .setProbability((float) probability)
        .setHidesOlder(kind != Kind.ROW_UPDATE)
        .build();
  }

  private static double computeProbability(Reservoir bySize, Reservoir uniform, long rawBytes) {
    return Math.max(bySize.computeProbability(rawBytes), uniform.computeProbability(rawBytes));
  }

  /**
   * Keeps the items of least rank: the hash, as a fraction in (0, 1], divided by the weight. It
   * discards the others in batches, which costs less than a heap. A flush offers little more than a
   * batch, so the items are in parallel arrays instead of objects.
   */
  private static final class Reservoir {
    private final boolean isWeighted;
    private final int maxCount;
    private long[] hashes = {};
    private long[] sizes = {};
    private double[] ranks = {};
    private Kind[] kinds = {};
    private int count;

    /** The least rank of an item that was left out. */
    private double thresholdRank = Double.POSITIVE_INFINITY;

    Reservoir(boolean isWeighted) {
      this.isWeighted = isWeighted;
      maxCount = isWeighted ? SIZE_SAMPLE_COUNT : UNIFORM_SAMPLE_COUNT;
    }

    void offerItem(long hash, long rawBytes, Kind kind) {
      double fraction = (double) ((hash >>> 11) + 1) * 0x1p-53;
      double rank = isWeighted ? fraction / (double) rawBytes : fraction;
      if (rank < thresholdRank) {
        addItem(hash, rawBytes, rank, kind);
      }
    }

    private void addItem(long hash, long rawBytes, double rank, Kind kind) {
      if (hashes.length == 0) {
        hashes = new long[2 * maxCount];
        sizes = new long[hashes.length];
        ranks = new double[hashes.length];
        kinds = new Kind[hashes.length];
      }
      setItem(count++, hash, rawBytes, rank, kind);
      if (count == hashes.length) {
        discardExcessItems();
      }
    }

    private void setItem(int index, long hash, long rawBytes, double rank, Kind kind) {
      hashes[index] = hash;
      sizes[index] = rawBytes;
      ranks[index] = rank;
      kinds[index] = kind;
    }

    void discardExcessItems() {
      if (count <= maxCount) {
        return;
      }
      // Selects the rank at sorted index maxCount, in linear time.
      thresholdRank =
          Quantiles.scale(count - 1).index(maxCount).computeInPlace(Arrays.copyOf(ranks, count));
      int keptCount = 0;
      for (int index = 0; index < count; index++) {
        // An unconditional copy avoids a branch that is mispredicted half of the time.
        setItem(keptCount, hashes[index], sizes[index], ranks[index], kinds[index]);
        keptCount += ranks[index] < thresholdRank ? 1 : 0;
      }
      count = keptCount;
    }

    double computeProbability(long rawBytes) {
      return Math.min(1, thresholdRank * (isWeighted ? (double) rawBytes : 1));
    }
  }
}
