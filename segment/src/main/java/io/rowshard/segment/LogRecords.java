package io.rowshard.segment;

import io.netty.buffer.ByteBuf;

/**
 * The framing of records in a log group: {@code length:u32 rangeId:u64 epoch:u32 body}. The length
 * covers the whole record, and the body is opaque to the log.
 */
public final class LogRecords {
  public static final int HEADER_BYTES = 16;

  /** Receives the position of one record. */
  public interface Visitor {
    void visitRecord(long rangeId, int offset, int length);
  }

  private LogRecords() {}

  /** Visits the readable bytes of {@code records}, which are whole records. */
  public static void visitRecords(ByteBuf records, Visitor visitor) {
    for (int offset = records.readerIndex(); offset < records.writerIndex(); ) {
      int length = getLength(records, offset);
      visitor.visitRecord(getRangeId(records, offset), offset, length);
      offset += length;
    }
  }

  /**
   * Appends a header and returns its offset. The caller appends the body and calls {@link #end}.
   */
  public static int begin(ByteBuf group, long rangeId, int epoch) {
    int offset = group.writerIndex();
    group.writeInt(0).writeLong(rangeId).writeInt(epoch);
    return offset;
  }

  public static void end(ByteBuf group, int offset) {
    group.setInt(offset, group.writerIndex() - offset);
  }

  public static int getLength(ByteBuf records, int offset) {
    return records.getInt(offset);
  }

  public static long getRangeId(ByteBuf records, int offset) {
    return records.getLong(offset + 4);
  }

  public static int getEpoch(ByteBuf records, int offset) {
    return records.getInt(offset + 12);
  }
}
