package io.rowshard.storage.run;

import com.google.common.math.Quantiles;
import io.rowshard.protocol.proto.GarbageSample;
import io.rowshard.protocol.proto.SampledItem;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Samples a run's cells and rows by their hashes, so that different runs select the same ones. Some
 * are selected by size, because they may become garbage. Others are selected regardless of size,
 * because a small item can hide a large one.
 */
final class GarbageSampleBuilder {
  private static final int SIZE_SAMPLE_COUNT = 64;
  private static final int UNIFORM_SAMPLE_COUNT = 128;

  private record Item(long hash, long rawBytes, Kind kind) {}

  /** Items of one kind are offered to the same reservoirs. */
  private record Kind(boolean hidesOlder, List<Reservoir> reservoirs) {}

  private final Reservoir cellsBySize = new Reservoir(/* isWeighted= */ true);
  private final Reservoir rowsBySize = new Reservoir(/* isWeighted= */ true);
  private final Reservoir uniformValues = new Reservoir(/* isWeighted= */ false);
  private final Reservoir uniformTombstones = new Reservoir(/* isWeighted= */ false);
  private final Reservoir uniformRowDeletes = new Reservoir(/* isWeighted= */ false);
  private final Kind value = new Kind(/* hidesOlder= */ true, List.of(cellsBySize, uniformValues));
  private final Kind tombstone =
      new Kind(/* hidesOlder= */ true, List.of(cellsBySize, uniformTombstones));
  private final Kind rowDelete =
      new Kind(/* hidesOlder= */ true, List.of(rowsBySize, uniformRowDeletes));
  private final Kind rowUpdate = new Kind(/* hidesOlder= */ false, List.of(rowsBySize));
  private long tombstoneBytes;

  /** {@code rawBytes} includes the cell's share of its entry's key and headers. */
  void addCell(long keyHash, VersionCursor cell, long rawBytes) {
    boolean isTombstone = cell.hasFlag(Version.CELL_TOMBSTONE);
    // A merge may keep a delete marker, and would be repeated if that counted as garbage.
    tombstoneBytes += isTombstone && !cell.isDeleteMarker() ? rawBytes : 0;
    long hash = HashCommon.murmurHash3(31 * keyHash + cell.getName().computeHash());
    addItem(hash, rawBytes, isTombstone ? tombstone : value);
  }

  void addRow(long keyHash, long rawBytes, boolean hidesOlder, boolean hasCells) {
    tombstoneBytes += hasCells ? 0 : rawBytes;
    addItem(keyHash, rawBytes, hidesOlder ? rowDelete : rowUpdate);
  }

  private static void addItem(long hash, long rawBytes, Kind kind) {
    for (int index = 0; index < kind.reservoirs.size(); index++) {
      kind.reservoirs.get(index).offerItem(hash, rawBytes, kind);
    }
  }

  GarbageSample buildSample() {
    List<Item> items = new ArrayList<>();
    for (Reservoir reservoir :
        List.of(cellsBySize, rowsBySize, uniformValues, uniformTombstones, uniformRowDeletes)) {
      reservoir.discardExcessItems();
      items.addAll(reservoir.items);
    }
    items.sort(Comparator.comparingLong(Item::hash));
    GarbageSample.Builder sample = GarbageSample.newBuilder().setTombstoneBytes(tombstoneBytes);
    for (int index = 0; index < items.size(); index++) {
      if (index == 0 || items.get(index).hash != items.get(index - 1).hash) {
        sample.addItems(encodeItem(items.get(index)));
      }
    }
    return sample.build();
  }

  private static SampledItem encodeItem(Item item) {
    double probability = 0;
    for (Reservoir reservoir : item.kind.reservoirs) {
      probability = Math.max(probability, reservoir.computeProbability(item.rawBytes));
    }
    return SampledItem.newBuilder()
        .setHash(item.hash)
        .setRawBytes(item.rawBytes)
        .setProbability((float) probability)
        .setHidesOlder(item.kind.hidesOlder)
        .build();
  }

  /**
   * Keeps the items of least rank: the hash, as a fraction in (0, 1], divided by the weight. It
   * discards the others in batches, which costs less than a heap.
   */
  private static final class Reservoir {
    private final boolean isWeighted;
    private final int maxCount;
    private final List<Item> items = new ArrayList<>();

    /** The least rank of an item that was left out. */
    private double thresholdRank = Double.POSITIVE_INFINITY;

    Reservoir(boolean isWeighted) {
      this.isWeighted = isWeighted;
      maxCount = isWeighted ? SIZE_SAMPLE_COUNT : UNIFORM_SAMPLE_COUNT;
    }

    void offerItem(long hash, long rawBytes, Kind kind) {
      if (computeRank(hash, rawBytes) < thresholdRank) {
        items.add(new Item(hash, rawBytes, kind));
        if (items.size() == 4 * maxCount) {
          discardExcessItems();
        }
      }
    }

    void discardExcessItems() {
      if (items.size() <= maxCount) {
        return;
      }
      double[] ranks = new double[items.size()];
      for (int index = 0; index < ranks.length; index++) {
        ranks[index] = computeRank(items.get(index).hash, items.get(index).rawBytes);
      }
      // Selects the rank at sorted index maxCount, in linear time.
      thresholdRank = Quantiles.scale(ranks.length - 1).index(maxCount).computeInPlace(ranks);
      items.removeIf(item -> computeRank(item.hash, item.rawBytes) >= thresholdRank);
    }

    double computeProbability(long rawBytes) {
      return Math.min(1, thresholdRank * getWeight(rawBytes));
    }

    private double computeRank(long hash, long rawBytes) {
      return (double) ((hash >>> 11) + 1) * 0x1p-53 / getWeight(rawBytes);
    }

    private double getWeight(long rawBytes) {
      return isWeighted ? (double) rawBytes : 1;
    }
  }
}
