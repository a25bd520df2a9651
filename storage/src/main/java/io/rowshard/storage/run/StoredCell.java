package io.rowshard.storage.run;

import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;

/**
 * The newest content of a {@link CellId}.
 *
 * @param expiryTimestampMillis the value to compare with a cutoff
 * @param value empty if the value was not needed or did not fit in memory
 * @param deleteMarkerMillis {@link Version#NO_DELETE_MARKER} unless the cell is deleted
 */
@SuppressWarnings("ArrayRecordComponent") // The value is never modified or compared.
public record StoredCell(
    long timestampMillis,
    long expiryTimestampMillis,
    int valueLength,
    byte[] value,
    long deleteMarkerMillis) {
  private static final long ABSENT_MILLIS = -1;

  /** The cell was deleted or never written. */
  public static final StoredCell ABSENT =
      new StoredCell(ABSENT_MILLIS, ABSENT_MILLIS, 0, Bytes.EMPTY);

  StoredCell(long timestampMillis, long expiryTimestampMillis, int valueLength, byte[] value) {
    this(timestampMillis, expiryTimestampMillis, valueLength, value, Version.NO_DELETE_MARKER);
  }

  static StoredCell ofTombstone(long deleteMarkerMillis) {
    return new StoredCell(ABSENT_MILLIS, ABSENT_MILLIS, 0, Bytes.EMPTY, deleteMarkerMillis);
  }

  /**
   * Describes the whole {@code version} of an idempotency key, of which {@code value} is a copy or
   * empty.
   */
  public static StoredCell ofVersion(Slice version, byte[] value) {
    VersionCursor cell = new VersionCursor().wrap(version);
    long timestampMillis =
        cell.next() ? cell.getTimestampMillis() : Version.getTimestampMillis(version);
    return new StoredCell(timestampMillis, timestampMillis, version.getLength(), value);
  }

  public boolean isAbsent() {
    return timestampMillis == ABSENT_MILLIS;
  }

  public boolean isLive(long cutoffMillis) {
    return timestampMillis != ABSENT_MILLIS && expiryTimestampMillis >= cutoffMillis;
  }

  public boolean hasValue() {
    return value.length == valueLength;
  }
}
