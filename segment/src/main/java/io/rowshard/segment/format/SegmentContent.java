package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The valid prefix of a log replica, in memory: consecutive groups with correct checksums. They
 * stay compressed, in one array that the garbage collector need not copy. Immutable.
 */
public final class SegmentContent {
  private static final int READ_BYTES = 1 << 20;

  /** The LSNs of a replica's valid prefix. Both are 0 if it has no group. */
  public record Extent(long firstLsn, long lastLsn) {}

  private interface GroupVisitor {
    /** Borrows {@code payload}. */
    void visit(long lsn, GroupPayload payload);
  }

  private final List<GroupPayload> groups = new ArrayList<>();
  private long firstLsn;
  private ByteBuf payloads = Unpooled.EMPTY_BUFFER;

  private SegmentContent() {}

  /** Reads a replica. Blocks. An I/O error is thrown, and never taken for the end of the file. */
  public static SegmentContent read(
      Disk.File file, ReplicaName name, AlignedBufferPool buffers, ByteBufAllocator allocator)
      throws IOException {
    SegmentContent content = new SegmentContent();
    int fileBytes = Math.toIntExact(file.getLength());
    readGroups(
        file,
        name,
        buffers,
        allocator,
        (lsn, payload) -> content.addGroup(lsn, payload, fileBytes));
    return content;
  }

  /** Like {@link #read}, but keeps no group in memory. */
  public static Extent readExtent(
      Disk.File file, ReplicaName name, AlignedBufferPool buffers, ByteBufAllocator allocator)
      throws IOException {
    return readGroups(file, name, buffers, allocator, (lsn, payload) -> {});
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
    return payloads.capacity();
  }

  GroupPayload getGroup(long lsn) {
    return groups.get(Math.toIntExact(lsn - firstLsn));
  }

  private void addGroup(long lsn, GroupPayload payload, int fileBytes) {
    if (groups.isEmpty()) {
      firstLsn = lsn;
      payloads = Unpooled.buffer(fileBytes);
    }
    int length = payload.bytes().readableBytes();
    payloads.writeBytes(payload.bytes());
    groups.add(new GroupPayload(payloads.readSlice(length), payload.checksum()));
  }

  /** Visits consecutive groups up to the first invalid one, and returns their LSNs. */
  private static Extent readGroups(
      Disk.File file,
      ReplicaName name,
      AlignedBufferPool buffers,
      ByteBufAllocator allocator,
      GroupVisitor visitor)
      throws IOException {
    Cursor cursor = new Cursor(file, buffers.acquire((int) Math.min(READ_BYTES, file.getLength())));
    long firstLsn = 0;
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
              || GroupPayload.computeChecksum(payload) != header.payloadChecksum()) {
            break;
          }
          visitor.visit(header.lsn(), new GroupPayload(payload, header.payloadChecksum()));
        } finally {
          payload.release();
        }
        firstLsn = lastLsn == 0 ? header.lsn() : firstLsn;
        lastLsn = header.lsn();
      }
      return new Extent(firstLsn, lastLsn);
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
