package io.rowshard.client;

import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has read the keys of a change stream. It names no range or server, so it stays
 * valid across splits, merges and failovers. Immutable.
 *
 * <p>A consumer that stores {@link #toByteArray} atomically with its output processes each change
 * exactly once.
 */
public final class ChangeCursor {
  private final ChangeCursorRecord record;

  ChangeCursor(ChangeCursorRecord record) {
    this.record = record;
  }

  /**
   * Restores the result of {@link #toByteArray}.
   *
   * @throws IllegalArgumentException if {@code bytes} are damaged or are no cursor
   */
  public static ChangeCursor fromByteArray(byte[] bytes) {
    return new ChangeCursor(Cursors.decodeCursor(bytes));
  }

  /** Returns an encoding with a checksum. It contains row keys, as the bounds of its intervals. */
  public byte[] toByteArray() {
    return Cursors.encodeCursor(record);
  }

  public String getTable() {
    return record.getTableName();
  }

  ChangeCursorRecord getRecord() {
    return record;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ChangeCursor cursor && record.equals(cursor.record);
  }

  @Override
  public int hashCode() {
    return record.hashCode();
  }

  @Override
  public String toString() {
    return "ChangeCursor{table=" + getTable() + ", span_count=" + record.getSpansCount() + "}";
  }
}
