package io.rowshard.storage.entry;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A reusable, growable array. An append may replace the array, but never changes the old one. */
public final class ByteBuilder {
  /** A larger array is dropped by {@link #clear}, so that one large row does not pin memory. */
  private static final int MAX_RETAINED_BYTES = 512 << 10;

  private static final int MAX_DOUBLED_BYTES = 4 << 20;

  private byte[] array = Bytes.EMPTY;
  private int length;

  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  public ByteBuilder clear() {
    length = 0;
    if (array.length > MAX_RETAINED_BYTES) {
      array = Bytes.EMPTY;
    }
    return this;
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  /** Adds {@code byteCount} bytes for the caller to fill in, and returns their offset. */
  public int extend(int byteCount) {
    int offset = length;
    length = Math.addExact(offset, byteCount);
    if (length > array.length) {
      int growthBytes = array.length > MAX_DOUBLED_BYTES ? array.length / 4 : array.length;
      // A buffer that one read fills must not exceed the memory that was reserved for that read.
      int minCapacity = offset == 0 ? 0 : array.length + growthBytes;
      array = Arrays.copyOf(array, Math.max(length, Math.max(64, minCapacity)));
    }
    return offset;
  }

  public ByteBuilder appendByte(int value) {
    int offset = extend(1);
    array[offset] = (byte) value;
    return this;
  }

  public ByteBuilder appendShort(int value) {
    int offset = extend(Short.BYTES);
    Bytes.setShort(array, offset, value);
    return this;
  }

  public ByteBuilder appendInt(int value) {
    int offset = extend(Integer.BYTES);
    Bytes.setInt(array, offset, value);
    return this;
  }

  public ByteBuilder appendLong(long value) {
    int offset = extend(Long.BYTES);
    Bytes.setLong(array, offset, value);
    return this;
  }

  public ByteBuilder append(byte[] source, int sourceOffset, int byteCount) {
    int offset = extend(byteCount);
    System.arraycopy(source, sourceOffset, array, offset, byteCount);
    return this;
  }

  public ByteBuilder append(Slice source) {
    return append(source.getArray(), source.getOffset(), source.getLength());
  }

  public ByteBuilder append(ByteBuf source, int sourceOffset, int byteCount) {
    int offset = extend(byteCount);
    source.getBytes(sourceOffset, array, offset, byteCount);
    return this;
  }

  /** Points {@code view} at the bytes from {@code offset} to the end. */
  public Slice slice(int offset, Slice view) {
    return view.wrap(array, offset, length - offset);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }
}
