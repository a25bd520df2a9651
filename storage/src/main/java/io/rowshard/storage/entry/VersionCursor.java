package io.rowshard.storage.entry;

/** A reusable cursor over the cells of a {@link Version}. */
public final class VersionCursor {
  private final Slice name = new Slice();
  private final Slice value = new Slice();
  private byte[] array = Bytes.EMPTY;
  private int nextOffset;
  private int endOffset;
  private long versionTimestampMillis;
  private long timestampMillis;
  private long expiryTimestampMillis;
  private int flagsAndNameLength;
  private int valueLength;

  /** Positions the cursor before the first cell. */
  public VersionCursor wrap(Slice version) {
    array = version.getArray();
    nextOffset = version.getOffset() + Version.HEADER_BYTES;
    endOffset = version.getEndOffset();
    versionTimestampMillis = Version.getTimestampMillis(version);
    return this;
  }

  /** Lets go of the version's array, which may be large. */
  public VersionCursor clear() {
    array = Bytes.EMPTY;
    name.wrap(array, 0, 0);
    value.wrap(array, 0, 0);
    return this;
  }

  /** Advances to the next cell, and returns false at the end. */
  public boolean next() {
    if (nextOffset == endOffset) {
      return false;
    }
    flagsAndNameLength = Bytes.getUnsignedShort(array, nextOffset);
    valueLength = Bytes.getInt(array, nextOffset + Short.BYTES);
    int offset = nextOffset + Version.CELL_HEADER_BYTES;
    timestampMillis = versionTimestampMillis;
    if (hasFlag(Version.CELL_TIMESTAMP)) {
      timestampMillis = Bytes.getLong(array, offset);
      offset += Long.BYTES;
    }
    expiryTimestampMillis = timestampMillis;
    if (hasFlag(Version.CELL_EXPIRY_TIMESTAMP)) {
      expiryTimestampMillis = Bytes.getLong(array, offset);
      offset += Long.BYTES;
    }
    name.wrap(array, offset, flagsAndNameLength & Version.NAME_LENGTH_MASK);
    value.wrap(array, name.getEndOffset(), valueLength);
    nextOffset = value.getEndOffset();
    return true;
  }

  /** Appends all of this cell but its value, with other flags and another value length. */
  ByteBuilder appendPrefix(ByteBuilder target, int cellFlags, int newValueLength) {
    target.appendShort(cellFlags | name.getLength()).appendInt(newValueLength);
    if ((cellFlags & Version.CELL_TIMESTAMP) != 0) {
      target.appendLong(timestampMillis);
    }
    if ((cellFlags & Version.CELL_EXPIRY_TIMESTAMP) != 0) {
      target.appendLong(expiryTimestampMillis);
    }
    return target.append(name);
  }

  /** Appends this cell, a {@link Version#CELL_SUFFIX}, as a whole value after {@code base}. */
  public void appendWithBase(ByteBuilder target, byte[] base) {
    int cellFlags = flagsAndNameLength & (Version.CELL_TIMESTAMP | Version.CELL_EXPIRY_TIMESTAMP);
    appendPrefix(target, cellFlags, base.length + valueLength)
        .append(base, 0, base.length)
        .append(value);
  }

  /** Appends this cell, as a {@link Version#CELL_SUFFIX} unless {@code baseLength} is 0. */
  public void appendWithoutBase(ByteBuilder target, int baseLength) {
    int cellFlags =
        (flagsAndNameLength & ~Version.NAME_LENGTH_MASK)
            | (baseLength == 0 ? 0 : Version.CELL_SUFFIX);
    appendPrefix(target, cellFlags, valueLength - baseLength)
        .append(array, value.getOffset() + baseLength, valueLength - baseLength);
  }

  /**
   * Appends this cell. A value without its own timestamp gets both defaults, and a delete marker
   * the first. A tombstone keeps the write time, and so outlives all that it hides.
   */
  public void appendWithTimestamps(
      ByteBuilder target, long defaultMillis, long defaultExpiryMillis) {
    int cellFlags = flagsAndNameLength & ~Version.NAME_LENGTH_MASK;
    if (!hasFlag(Version.CELL_TIMESTAMP | Version.CELL_TOMBSTONE)) {
      timestampMillis = defaultMillis;
      expiryTimestampMillis = defaultExpiryMillis;
      cellFlags |=
          Version.CELL_TIMESTAMP
              | (defaultExpiryMillis == defaultMillis ? 0 : Version.CELL_EXPIRY_TIMESTAMP);
    } else if (isDeleteMarker() && defaultMillis != timestampMillis) {
      timestampMillis = defaultMillis;
      cellFlags |= Version.CELL_TIMESTAMP;
    }
    appendPrefix(target, cellFlags, valueLength).append(value);
  }

  /** Makes this cell a whole value in the version's array, if it is a suffix. */
  void clearSuffixFlag() {
    if (hasFlag(Version.CELL_SUFFIX)) {
      flagsAndNameLength &= ~Version.CELL_SUFFIX;
      int headerOffset =
          value.getOffset()
              - Version.getBytesBeforeValue(flagsAndNameLength)
              - Version.CELL_HEADER_BYTES;
      Bytes.setShort(array, headerOffset, flagsAndNameLength);
    }
  }

  /** Returns whether this cell survives {@code guarded}, a newer {@link Version#CELL_GUARDED}. */
  boolean survives(VersionCursor guarded) {
    return timestampMillis > guarded.timestampMillis && !hasFlag(Version.CELL_TOMBSTONE);
  }

  public boolean isDeleteMarker() {
    return hasFlag(Version.CELL_TOMBSTONE) && valueLength == Long.BYTES;
  }

  public boolean hasFlag(int cellFlag) {
    return (flagsAndNameLength & cellFlag) != 0;
  }

  public long getTimestampMillis() {
    return timestampMillis;
  }

  /**
   * Returns the event time in the cell of an idempotency key, or else its timestamp, which bounds
   * that.
   */
  public long getMaxEventTimeMillis(boolean hasPlainFingerprint) {
    return hasPlainFingerprint && name.getLength() == 2 * Long.BYTES
        ? Bytes.getLong(name.getArray(), name.getOffset() + Long.BYTES)
        : timestampMillis;
  }

  /** Returns the value to compare with a cutoff. */
  public long getExpiryTimestampMillis() {
    return expiryTimestampMillis;
  }

  public Slice getName() {
    return name;
  }

  public Slice getValue() {
    return value;
  }

  public int getValueLength() {
    return valueLength;
  }
}
