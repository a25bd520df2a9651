package io.rowshard.testing.history;

import com.google.common.primitives.Longs;

/** A workload row. Its row key is {@code key} as 8 big-endian bytes, so keys compare unsigned. */
record RowId(int tableIndex, long key) implements Comparable<RowId> {
  private static final long KIND_MASK = 3;

  /** Returns the row of {@code kind} whose key has the high 62 bits of {@code keyBits}. */
  static RowId create(int tableIndex, long keyBits, RowKind kind) {
    return new RowId(tableIndex, (keyBits & ~KIND_MASK) | RowKind.ALL.indexOf(kind));
  }

  RowKind getKind() {
    return RowKind.ALL.get((int) (key & KIND_MASK));
  }

  byte[] toBytes() {
    return Longs.toByteArray(key);
  }

  @Override
  public int compareTo(RowId other) {
    int byTable = Integer.compare(tableIndex, other.tableIndex);
    return byTable != 0 ? byTable : Long.compareUnsigned(key, other.key);
  }

  @Override
  public String toString() {
    return "%s(table=%d, key=%016x)".formatted(getKind(), tableIndex, key);
  }
}
