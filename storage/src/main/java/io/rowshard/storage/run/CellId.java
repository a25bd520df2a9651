package io.rowshard.storage.run;

import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import org.jspecify.annotations.Nullable;

/** Names one column of a row, or the whole version of an idempotency key. Ordered as in a run. */
public record CellId(EntryKey key, Slice column) implements Comparable<CellId> {
  private static final Slice NO_COLUMN = Slice.of(Bytes.EMPTY);

  public static CellId forWholeVersion(EntryKey idempotencyKey) {
    return new CellId(idempotencyKey, NO_COLUMN);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CellId id && compareTo(id) == 0;
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Long.hashCode(column.computeHash());
  }

  @Override
  public int compareTo(CellId other) {
    int order = key.getBytes().compare(other.key.getBytes());
    return order != 0 ? order : column.compare(other.column);
  }
}
