package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the {@link ReplayPage} of one request. It compresses its records in small parts, while
 * they are in the CPU's cache. A buffer for all of them would take longer to fault in than to fill.
 */
final class ReplayPageBuilder {
  /** The window of LZ4, so larger parts compress little better. */
  private static final int PART_BYTES = 64 << 10;

  private final ReadSegmentRequest request;
  private final ByteBufAllocator allocator;
  private final ByteBuf partRecords;
  private final List<ByteBuf> encodedParts = new ArrayList<>();
  private int recordBytes;
  private long lastLsn;

  ReplayPageBuilder(ReadSegmentRequest request, ByteBufAllocator allocator) {
    this.request = request;
    this.allocator = allocator;
    partRecords = allocator.ioBuffer();
    lastLsn = request.getFirstLsn() - 1;
  }

  /** Extends the page by the group {@code lsn} and returns true, if that is next and fits. */
  boolean tryAddGroup(long lsn) {
    if (lsn != lastLsn + 1
        || lsn > request.getLastLsn()
        || recordBytes >= ReplayPage.TARGET_BYTES) {
      return false;
    }
    lastLsn = lsn;
    return true;
  }

  /** Returns whether {@link #tryAddGroup} has accepted {@code lsn} last. */
  boolean isAtGroup(long lsn) {
    return lsn == lastLsn && lsn >= request.getFirstLsn();
  }

  void addRecord(ByteBuf group, int offset, int length) {
    if (request.getAcceptsParts()
        && partRecords.isReadable()
        && partRecords.readableBytes() + length > PART_BYTES) {
      encodePart();
    }
    partRecords.writeBytes(group, offset, length);
    recordBytes += length;
  }

  private void encodePart() {
    GroupPayload payload =
        GroupPayload.encode(partRecords.retainedSlice(), request.getRemote(), allocator::ioBuffer);
    partRecords.clear();
    int length = Integer.BYTES + payload.bytes().readableBytes();
    ByteBuf part = Unpooled.wrappedBuffer(new byte[Integer.BYTES + length]).clear();
    if (request.getAcceptsParts()) {
      part.writeInt(length);
    }
    encodedParts.add(part.writeInt(payload.checksum()).writeBytes(payload.bytes()));
    payload.bytes().release();
  }

  /** Returns the page on the heap. It needs no release. */
  ByteBuf buildPage() {
    encodePart();
    ByteBuf header = Unpooled.wrappedBuffer(new byte[Long.BYTES + Integer.BYTES]).clear();
    if (request.getAcceptsParts()) {
      header.writeLong(-lastLsn).writeInt(recordBytes);
    } else {
      header.writeLong(lastLsn);
    }
    encodedParts.add(0, header);
    return Unpooled.wrappedUnmodifiableBuffer(
        encodedParts.stream().map(ByteBuf::slice).toArray(ByteBuf[]::new));
  }

  void releaseBuffer() {
    partRecords.release();
  }
}
