package io.rowshard.coordinator.metadata;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * A count for each file ID. A log's IDs are close together and nearly all counts are 1, so an ID
 * takes two or three bytes.
 */
final class ReferenceCounts {
  /** The lower halves of the IDs with a positive count, by their upper half. */
  private final Int2ObjectMap<RoaringBitmap> bitmaps = new Int2ObjectOpenHashMap<>();

  private final Long2IntOpenHashMap countsAboveOne = new Long2IntOpenHashMap();

  boolean contains(long fileId) {
    RoaringBitmap bitmap = bitmaps.get(getUpperHalf(fileId));
    return bitmap != null && bitmap.contains((int) fileId);
  }

  /** Returns whether this is the first reference. */
  boolean addReference(long fileId) {
    boolean isFirst =
        bitmaps
            .computeIfAbsent(getUpperHalf(fileId), unused -> new RoaringBitmap())
            .checkedAdd((int) fileId);
    if (!isFirst) {
      countsAboveOne.addTo(fileId, 1);
    }
    return isFirst;
  }

  /** Returns whether this was the last reference. */
  boolean removeReference(long fileId) {
    if (countsAboveOne.containsKey(fileId)) {
      if (countsAboveOne.addTo(fileId, -1) == 1) {
        countsAboveOne.remove(fileId);
      }
      return false;
    }
    checkState(contains(fileId), "fileId=%s has no reference", fileId);
    RoaringBitmap bitmap = bitmaps.get(getUpperHalf(fileId));
    bitmap.remove((int) fileId);
    if (bitmap.isEmpty()) {
      bitmaps.remove(getUpperHalf(fileId));
    }
    return true;
  }

  private static int getUpperHalf(long fileId) {
    return (int) (fileId >>> Integer.SIZE);
  }
}
