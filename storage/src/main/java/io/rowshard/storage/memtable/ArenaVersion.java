package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.CellSeeker;
import io.rowshard.storage.entry.SeekableVersion;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * A reusable view of any version in one arena, for one thread. It builds a version's cell index at
 * the first search, so rows that only take puts never have one.
 */
final class ArenaVersion implements SeekableVersion {
  /** The heap that a map entry and an array header take. */
  private static final int INDEX_OVERHEAD_BYTES = 40;

  private final Arena arena;
  private final Long2ObjectMap<int[]> cellIndexByAddress = new Long2ObjectOpenHashMap<>(0);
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

  /** Returns the memory of all cell indexes. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Drops the cell index, if any, of a version that a merge has replaced. */
  void dropCellIndex(long versionAddress) {
    int[] index = cellIndexByAddress.remove(versionAddress);
    if (index != null) {
      heapBytes -= computeHeapBytes(index);
    }
  }

  private static long computeHeapBytes(int[] index) {
    return INDEX_OVERHEAD_BYTES + (long) Integer.BYTES * index.length;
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
    int[] index = cellIndexByAddress.get(address);
    if (index == null) {
      index = CellSeeker.buildCellIndex(this);
      cellIndexByAddress.put(address, index);
      heapBytes += computeHeapBytes(index);
    }
    return index;
  }
}
