package io.rowshard.storage.run;

import io.rowshard.protocol.Limits;
import io.rowshard.storage.entry.Slice;

/**
 * Applies the limits of a mutation to the live columns that its column ranges cover. Its redo
 * record may have a tombstone with the name of each.
 */
public final class CoveredColumns {
  private int columnCount;
  private long nameBytes;

  /** Counts {@code column}, and returns whether all counted columns are within the limits. */
  public boolean tryAddColumn(Slice column) {
    nameBytes += column.getLength();
    return ++columnCount <= Limits.MAX_EVALUATED_COLUMN_COUNT
        && nameBytes <= Limits.MAX_MUTATION_BYTES;
  }
}
