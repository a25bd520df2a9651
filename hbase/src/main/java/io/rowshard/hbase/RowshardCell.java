package io.rowshard.hbase;

import java.util.Arrays;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A returned cell, which throws for each field that Rowshard does not return. It is no {@link
 * KeyValue}, because HBase's utilities copy the serialized timestamp of one without calling a
 * getter.
 */
@SuppressWarnings("deprecation") // Cell has deprecated abstract methods.
final class RowshardCell implements Cell {
  private final byte[] rowKey;
  private final byte[] family;
  private final byte[] qualifier;

  /** Null in the result of an append. A later read could include other clients' changes. */
  private final byte @Nullable [] value;

  RowshardCell(byte[] rowKey, byte[] family, byte[] qualifier, byte @Nullable [] value) {
    this.rowKey = rowKey;
    this.family = family;
    this.qualifier = qualifier;
    this.value = value;
  }

  @Override
  public long getTimestamp() {
    throw Unsupported.create("reading cell timestamps");
  }

  @Override
  public byte[] getValueArray() {
    if (value == null) {
      throw Unsupported.create("reading the result of an append; the append is saved");
    }
    return value;
  }

  @Override
  public int getValueOffset() {
    return 0;
  }

  @Override
  public int getValueLength() {
    return getValueArray().length;
  }

  @Override
  public byte[] getRowArray() {
    return rowKey;
  }

  @Override
  public int getRowOffset() {
    return 0;
  }

  @Override
  public short getRowLength() {
    return (short) rowKey.length;
  }

  @Override
  public byte[] getFamilyArray() {
    return family;
  }

  @Override
  public int getFamilyOffset() {
    return 0;
  }

  @Override
  public byte getFamilyLength() {
    return (byte) family.length;
  }

  @Override
  public byte[] getQualifierArray() {
    return qualifier;
  }

  @Override
  public int getQualifierOffset() {
    return 0;
  }

  @Override
  public int getQualifierLength() {
    return qualifier.length;
  }

  @Override
  public byte getTypeByte() {
    return Type.Put.getCode();
  }

  /** HBase's servers also send neither sequence IDs nor tags to clients. */
  @Override
  public long getSequenceId() {
    return 0;
  }

  @Override
  public byte[] getTagsArray() {
    return HConstants.EMPTY_BYTE_ARRAY;
  }

  @Override
  public int getTagsOffset() {
    return 0;
  }

  @Override
  public int getTagsLength() {
    return 0;
  }

  @Override
  public int getSerializedSize() {
    return Math.toIntExact(
        KeyValue.getKeyValueDataStructureSize(
            rowKey.length, family.length, qualifier.length, getValueLength()));
  }

  @Override
  public long heapSize() {
    return (long) KeyValue.FIXED_OVERHEAD + getSerializedSize();
  }

  /** Throws for another cell of the same row and column, which HBase compares by timestamp. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Cell cell && CellUtil.equals(this, cell));
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(new byte[][] {rowKey, family, qualifier});
  }

  @Override
  public String toString() {
    return "%s/%s:%s"
        .formatted(
            Bytes.toStringBinary(rowKey),
            Bytes.toStringBinary(family),
            Bytes.toStringBinary(qualifier));
  }
}
