package io.rowshard.storage.entry;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;

/** A reusable view of part of an array. It is valid until its owner points it elsewhere. */
public final class Slice {
  private byte[] array = Bytes.EMPTY;
  private int offset;
  private int length;

  public static Slice of(byte[] array) {
    return new Slice().wrap(array, 0, array.length);
  }

  public static long sumLengths(List<Slice> slices) {
    long byteCount = 0;
    for (int index = 0; index < slices.size(); index++) {
      byteCount += slices.get(index).length;
    }
    return byteCount;
  }

  public Slice wrap(byte[] array, int offset, int length) {
    if (this.array != array) { // Most calls keep the array, and so skip the GC write barrier.
      this.array = array;
    }
    this.offset = offset;
    this.length = length;
    return this;
  }

  public Slice wrap(Slice other) {
    return wrap(other.array, other.offset, other.length);
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public int getEndOffset() {
    return offset + length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  /** Compares in unsigned lexicographic order. */
  public int compare(byte[] other, int otherOffset, int otherLength) {
    return Arrays.compareUnsigned(
        array, offset, offset + length, other, otherOffset, otherOffset + otherLength);
  }

  public int compare(Slice other) {
    return compare(other.array, other.offset, other.length);
  }

  public int compare(byte[] other) {
    return compare(other, 0, other.length);
  }

  /** Returns a hash that never changes between releases, because Bloom filters store it. */
  public long computeHash() {
    return Hashing.farmHashFingerprint64().hashBytes(array, offset, length).asLong();
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
