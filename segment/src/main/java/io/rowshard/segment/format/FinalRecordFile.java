package io.rowshard.segment.format;

import com.google.common.hash.Hashing;
import io.rowshard.protocol.proto.FinalRecord;
import io.rowshard.protocol.proto.FinalRecordList;
import io.rowshard.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The file in which a clean stop records the last group that each log replica has acknowledged:
 * {@code magic:u32 checksum:u32 FinalRecordList}. A record is written only once its replica refuses
 * appends for good, so it stays true, in an old copy of the disk too.
 */
public final class FinalRecordFile {
  private static final String NAME = "final-records";
  private static final String TEMPORARY_NAME = NAME + ".tmp";

  /** "RSF" and the format version. */
  private static final int MAGIC = 0x52534601;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private FinalRecordFile() {}

  /** Replaces the file durably. Blocks. */
  public static void writeRecords(Disk disk, List<FinalRecord> records) throws IOException {
    byte[] body = FinalRecordList.newBuilder().addAllRecords(records).build().toByteArray();
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length);
    content.putInt(MAGIC).putInt(computeChecksum(ByteBuffer.wrap(body))).put(body).flip();
    disk.delete(TEMPORARY_NAME);
    try (Disk.File file = disk.create(TEMPORARY_NAME, Disk.Mode.BUFFERED)) {
      file.write(0, content);
      file.sync();
    }
    disk.rename(TEMPORARY_NAME, NAME);
    disk.syncDirectory();
  }

  /**
   * Returns no record if the file is absent. Blocks.
   *
   * @throws IOException if it is unreadable or damaged
   */
  public static List<FinalRecord> readRecords(Disk disk) throws IOException {
    if (!disk.list().contains(NAME)) {
      return List.of();
    }
    try (Disk.File file = disk.open(NAME, Disk.Mode.BUFFERED)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getLength()));
      file.read(0, content);
      if (content.flip().remaining() < HEADER_BYTES
          || content.getInt() != MAGIC
          || content.getInt() != computeChecksum(content.slice())) {
        throw new IOException("file '" + NAME + "' has a wrong magic number or checksum");
      }
      return FinalRecordList.parseFrom(content).getRecordsList();
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
