package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.CellSeeker;
import io.rowshard.storage.entry.SeekableVersion;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of any version in one arena, for one thread. It builds a version's cell index at
 * the first search, so rows that only take puts never have one.
 */
final class ArenaVersion implements SeekableVersion {
  /** The heap that a map entry and an array header take. */
  private static final int INDEX_OVERHEAD_BYTES = 40;

  private final Arena arena;
  private final Long2ObjectMap<int[]> hashIndexByAddress = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<int[]> sparseIndexByAddress = new Long2ObjectOpenHashMap<>(0);
  private long heapBytes;
  private long address;
  private int length;

  ArenaVersion(Arena arena) {
    this.arena = arena;
  }

  ArenaVersion wrap(long address, int length) {
    this.address = address;
    this.length = length;
    return this;
  }

  /** Returns a view that keeps the current version and its sparse index when this one is reused. */
  SeekableVersion copyView() {
    ArenaVersion view = new ArenaVersion(arena).wrap(address, length);
    if (CellSeeker.needsCellIndex(this)) {
      view.sparseIndexByAddress.put(address, getSparseIndex());
    }
    return view;
  }

  /** Returns the memory of all cell indexes. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Drops the indexes, if any, of a version that a merge has replaced. */
  void dropCellIndex(long versionAddress) {
    heapBytes -=
        computeHeapBytes(hashIndexByAddress.remove(versionAddress))
            + computeHeapBytes(sparseIndexByAddress.remove(versionAddress));
  }

  private static long computeHeapBytes(int @Nullable [] index) {
    return index == null ? 0 : INDEX_OVERHEAD_BYTES + (long) Integer.BYTES * index.length;
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void copyTo(int offset, int byteCount, ByteBuilder target) {
    arena.copy(address + offset, byteCount, target);
  }

  @Override
  public int[] getCellIndex() {
    return CellSeeker.hasSparseIndex(length)
        ? getSparseIndex()
        : getIndex(hashIndexByAddress, CellSeeker::buildCellIndex);
  }

  @Override
  public int[] getSparseIndex() {
    return getIndex(sparseIndexByAddress, CellSeeker::buildSparseIndex);
  }

  private int[] getIndex(
      Long2ObjectMap<int[]> indexByAddress, Function<SeekableVersion, int[]> builder) {
    int[] index = indexByAddress.get(address);
    if (index == null) {
      index = builder.apply(this);
      indexByAddress.put(address, index);
      heapBytes += computeHeapBytes(index);
    }
    return index;
  }
}
