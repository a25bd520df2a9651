package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The valid prefix of a log replica, in memory: consecutive groups with correct checksums. */
public final class SegmentContent {
  private static final int READ_BYTES = 1 << 20;

  /**
   * A group's records, with the range and offset of each. Every recovering server selects from all
   * records, and these arrays spare it a cache miss for each record that it skips.
   */
  record Group(ByteBuf records, LongList rangeIds, IntList offsets) {
    static Group indexRecords(ByteBuf records) {
      Group group = new Group(records, new LongArrayList(), new IntArrayList());
      for (int offset = 0;
          offset < records.writerIndex();
          offset += LogRecords.getLength(records, offset)) {
        group.rangeIds.add(LogRecords.getRangeId(records, offset));
        group.offsets.add(offset);
      }
      return group;
    }
  }

  private interface GroupVisitor {
    /** Borrows {@code payload}, and returns whether it is valid. */
    boolean visit(long lsn, GroupPayload payload) throws IOException;
  }

  private final List<Group> groups = new ArrayList<>();
  private long firstLsn;
  private long byteCount;

  private SegmentContent() {}

  /** Reads a replica. Blocks. An I/O error is thrown, and never taken for the end of the file. */
  public static SegmentContent read(
      Disk.File file, ReplicaName name, AlignedBufferPool buffers, ByteBufAllocator allocator)
      throws IOException {
    SegmentContent content = new SegmentContent();
    try {
      readGroups(
          file,
          name,
          buffers,
          allocator,
          (lsn, payload) -> content.addGroup(lsn, payload.decode(allocator)));
      return content;
    } catch (IOException e) {
      content.release();
      throw e;
    }
  }

  /** Returns the last LSN of the valid prefix, or 0, without decompressing any group. Blocks. */
  public static long readLastLsn(
      Disk.File file, ReplicaName name, AlignedBufferPool buffers, ByteBufAllocator allocator)
      throws IOException {
    return readGroups(
        file,
        name,
        buffers,
        allocator,
        (lsn, payload) -> GroupPayload.computeChecksum(payload.bytes()) == payload.checksum());
  }

  /** Returns 0 if there is no group. */
  public long getFirstLsn() {
    return firstLsn;
  }

  /** Returns 0 if there is no group. */
  public long getLastLsn() {
    return groups.isEmpty() ? 0 : firstLsn + groups.size() - 1;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns a group, which is valid until {@link #release}. */
  Group getGroup(long lsn) {
    return groups.get(Math.toIntExact(lsn - firstLsn));
  }

  public void release() {
    groups.forEach(group -> group.records.release());
    groups.clear();
  }

  private boolean addGroup(long lsn, @Nullable ByteBuf records) {
    if (records == null) {
      return false;
    }
    if (groups.isEmpty()) {
      firstLsn = lsn;
    }
    groups.add(Group.indexRecords(records));
    byteCount += records.readableBytes();
    return true;
  }

  /** Visits consecutive groups up to the first invalid one, and returns the last valid LSN or 0. */
  private static long readGroups(
      Disk.File file,
      ReplicaName name,
      AlignedBufferPool buffers,
      ByteBufAllocator allocator,
      GroupVisitor visitor)
      throws IOException {
    Cursor cursor = new Cursor(file, buffers.acquire((int) Math.min(READ_BYTES, file.getLength())));
    long lastLsn = 0;
    try {
      while (cursor.fillBuffer()) {
        GroupFormat.Header header = GroupFormat.readHeader(cursor.buffer, name);
        if (header == null || (lastLsn != 0 && header.lsn() != lastLsn + 1)) {
          break;
        }
        ByteBuf payload = allocator.ioBuffer(header.length());
        try {
          if (!cursor.readPayload(payload, header.length())
              || !visitor.visit(
                  header.lsn(), new GroupPayload(payload, header.payloadChecksum()))) {
            break;
          }
        } finally {
          payload.release();
        }
        lastLsn = header.lsn();
      }
      return lastLsn;
    } finally {
      buffers.release(cursor.buffer);
    }
  }

  /** Reads a file sequentially through an aligned buffer. */
  private static final class Cursor {
    private final Disk.File file;
    private final ByteBuffer buffer;
    private long nextOffset;
    private boolean atEnd;

    Cursor(Disk.File file, ByteBuffer buffer) {
      this.file = file;
      this.buffer = buffer.limit(0);
    }

    /** Returns false if no byte is left. */
    boolean fillBuffer() throws IOException {
      if (!buffer.hasRemaining() && !atEnd) {
        int readBytes = file.read(nextOffset, buffer.clear());
        buffer.position(0).limit(readBytes);
        nextOffset += readBytes;
        atEnd = readBytes < buffer.capacity();
      }
      return buffer.hasRemaining();
    }

    /**
     * Copies {@code length} bytes and skips their padding. Returns false if the file ends first.
     */
    boolean readPayload(ByteBuf target, int length) throws IOException {
      while (target.writerIndex() < length) {
        if (!fillBuffer()) {
          return false;
        }
        int partBytes = Math.min(buffer.remaining(), length - target.writerIndex());
        target.writeBytes(buffer.slice(buffer.position(), partBytes));
        buffer.position(buffer.position() + partBytes);
      }
      buffer.position(Math.min(buffer.limit(), AlignedBufferPool.alignUp(buffer.position())));
      return true;
    }
  }
}
