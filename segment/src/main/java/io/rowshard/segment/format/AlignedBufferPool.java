package io.rowshard.segment.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import io.rowshard.runtime.Disk;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/** Buffers for direct I/O, in sizes that are powers of two. Thread-safe. */
public final class AlignedBufferPool {
  public static final int MAX_BUFFER_BYTES = 4 << 20;
  private static final long MAX_IDLE_BYTES = 64 << 20;
  private static final byte[] ZEROS = new byte[Disk.BLOCK_BYTES];

  private final Disk disk;
  private final List<ArrayDeque<ByteBuffer>> idleBySizeClass =
      Stream.generate(() -> new ArrayDeque<ByteBuffer>(0))
          .limit(getSizeClass(MAX_BUFFER_BYTES) + 1)
          .toList();
  private long idleBytes;

  public AlignedBufferPool(Disk disk) {
    this.disk = disk;
  }

  /** Rounds {@code byteCount} up to whole blocks. */
  public static int alignUp(int byteCount) {
    return (byteCount + Disk.BLOCK_BYTES - 1) & -Disk.BLOCK_BYTES;
  }

  /** Writes zeros to {@code buffer} until its position is {@code endPosition}. */
  public static void fillZeros(ByteBuffer buffer, int endPosition) {
    while (buffer.position() < endPosition) {
      buffer.put(ZEROS, 0, Math.min(ZEROS.length, endPosition - buffer.position()));
    }
  }

  /** Returns a cleared buffer of at least {@code minBytes}, whose content is arbitrary. */
  public ByteBuffer acquire(int minBytes) {
    checkArgument(minBytes <= MAX_BUFFER_BYTES, "minBytes=%s is too large", minBytes);
    int sizeClass = getSizeClass(minBytes);
    synchronized (this) {
      ByteBuffer buffer = idleBySizeClass.get(sizeClass).pollLast();
      if (buffer != null) {
        idleBytes -= buffer.capacity();
        return buffer.clear();
      }
    }
    return disk.allocateAligned(Disk.BLOCK_BYTES << sizeClass);
  }

  public synchronized void release(ByteBuffer buffer) {
    if (idleBytes + buffer.capacity() <= MAX_IDLE_BYTES) {
      idleBytes += buffer.capacity();
      idleBySizeClass.get(getSizeClass(buffer.capacity())).addLast(buffer);
    }
  }

  private static int getSizeClass(int byteCount) {
    return IntMath.log2(Math.max(1, alignUp(byteCount) / Disk.BLOCK_BYTES), RoundingMode.CEILING);
  }
}
