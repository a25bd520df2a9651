package io.rowshard.storage.run;

import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;

/**
 * The newest content of a {@link CellId}.
 *
 * @param value empty if the value was not needed or did not fit in memory
 */
@SuppressWarnings("ArrayRecordComponent") // The value is never modified or compared.
public record StoredCell(long timestampMillis, int valueLength, byte[] value) {
  /** The cell was deleted or never written. */
  public static final StoredCell ABSENT = new StoredCell(RunSummary.NO_TIMESTAMP, 0, Bytes.EMPTY);

  /** Describes the whole {@code version}, of which {@code value} is a copy or empty. */
  public static StoredCell ofVersion(Slice version, byte[] value) {
    return new StoredCell(Version.getTimestampMillis(version), version.getLength(), value);
  }

  public boolean isLive(long cutoffMillis) {
    return timestampMillis != RunSummary.NO_TIMESTAMP && timestampMillis >= cutoffMillis;
  }

  public boolean hasValue() {
    return value.length == valueLength;
  }
}
