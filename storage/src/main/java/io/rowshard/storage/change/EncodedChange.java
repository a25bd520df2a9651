package io.rowshard.storage.change;

import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable view of one change in the {@link ChangeFormat}. */
public final class EncodedChange {
  private final Slice bytes = new Slice();
  private final Slice rowKey = new Slice();
  private final Slice version = new Slice();
  private final EntryCursor keyEntry = new EntryCursor();
  private boolean hasKeyEntry;

  /** Points this view at the change at {@code offset}, and checks its framing. */
  public EncodedChange wrap(byte[] array, int offset) throws IOException {
    if (array.length - offset < ChangeFormat.HEADER_BYTES) {
      throw createFailure(array, offset);
    }
    int keyField = Bytes.getUnsignedShort(array, offset + Long.BYTES);
    int versionLength = Bytes.getInt(array, offset + Long.BYTES + Short.BYTES);
    hasKeyEntry = (keyField & ChangeFormat.HAS_KEY_ENTRY) != 0;
    rowKey.wrap(array, offset + ChangeFormat.HEADER_BYTES, keyField & ~ChangeFormat.HAS_KEY_ENTRY);
    if ((versionLength < Version.HEADER_BYTES && !(versionLength == 0 && hasKeyEntry))
        || versionLength > array.length - rowKey.getEndOffset()) {
      throw createFailure(array, offset);
    }
    version.wrap(array, rowKey.getEndOffset(), versionLength);
    if (hasKeyEntry && !keyEntry.wrap(array, version.getEndOffset(), array.length).nextChecked()) {
      throw createFailure(array, offset);
    }
    bytes.wrap(
        array, offset, (hasKeyEntry ? keyEntry.getValue() : version).getEndOffset() - offset);
    return this;
  }

  private static IOException createFailure(byte[] array, int offset) {
    return new IOException(
        "the change at offset=%d of a block of %d bytes is truncated"
            .formatted(offset, array.length));
  }

  public Slice getBytes() {
    return bytes;
  }

  public long getPosition() {
    return Bytes.getLong(bytes.getArray(), bytes.getOffset());
  }

  public Slice getRowKey() {
    return rowKey;
  }

  /** Returns an empty slice if the write has only stored an idempotency key. */
  public Slice getVersion() {
    return version;
  }

  public @Nullable EntryCursor getKeyEntry() {
    return hasKeyEntry ? keyEntry : null;
  }

  /** Appends the change without its idempotency key, unless nothing is left of it. */
  public void appendRowChange(ByteBuilder target) {
    if (!version.isEmpty()) {
      target
          .appendLong(getPosition())
          .appendShort(rowKey.getLength())
          .appendInt(version.getLength());
      target.append(rowKey).append(version);
    }
  }
}
