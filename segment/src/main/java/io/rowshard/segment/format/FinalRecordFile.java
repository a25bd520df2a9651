package io.rowshard.segment.format;

import com.google.common.hash.Hashing;
import io.rowshard.protocol.proto.FinalRecord;
import io.rowshard.protocol.proto.FinalRecordList;
import io.rowshard.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;

/**
 * The file in which a clean stop records the last group that each log replica has acknowledged:
 * {@code magic:u32 checksum:u32 length:u32 FinalRecordList}, padded with zeros. A record is written
 * only once its replica refuses appends for good, so it stays true, in an old copy of the disk too.
 *
 * <p>The file is allocated at the start and overwritten, so that a stop needs no free space.
 */
public final class FinalRecordFile {
  private static final String NAME = "final-records";
  private static final String TEMPORARY_NAME = NAME + ".tmp";

  /** "RSF" and the format version. */
  private static final int MAGIC = 0x52534602;

  /** Version 1 has neither the length nor the padding. */
  private static final int VERSION_1_MAGIC = 0x52534601;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Holds over 2,000 records. More of them extend the file. */
  private static final int MIN_FILE_BYTES = 64 << 10;

  private FinalRecordFile() {}

  /** Gives the file its minimum size. {@code records} must be its present content. Blocks. */
  public static void allocateFile(Disk disk, List<FinalRecord> records) throws IOException {
    if (readFileLength(disk) < MIN_FILE_BYTES) {
      replaceFile(disk, encodeRecords(records, MIN_FILE_BYTES));
    }
  }

  /** Replaces the content durably. A power loss meanwhile may damage the file. Blocks. */
  public static void writeRecords(Disk disk, List<FinalRecord> records) throws IOException {
    int fileBytes = readFileLength(disk);
    ByteBuffer content = encodeRecords(records, fileBytes);
    if (content.remaining() > fileBytes) {
      replaceFile(disk, content);
      return;
    }
    try (Disk.File file = disk.open(NAME, Disk.Mode.BUFFERED)) {
      file.write(0, content);
      file.sync();
    }
    disk.syncDirectory(); // The process that allocated the file may have failed to.
  }

  /** Returns 0 if the file is absent. */
  private static int readFileLength(Disk disk) throws IOException {
    try (Disk.File file = disk.open(NAME, Disk.Mode.BUFFERED)) {
      return Math.toIntExact(file.getLength());
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  private static ByteBuffer encodeRecords(List<FinalRecord> records, int minBytes) {
    byte[] body = FinalRecordList.newBuilder().addAllRecords(records).build().toByteArray();
    ByteBuffer content =
        ByteBuffer.allocate(Math.max(minBytes, HEADER_BYTES + Integer.BYTES + body.length));
    content.putInt(MAGIC).putInt(0).putInt(body.length).put(body).clear();
    return content.putInt(Integer.BYTES, computeChecksum(content.slice().position(HEADER_BYTES)));
  }

  private static void replaceFile(Disk disk, ByteBuffer content) throws IOException {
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
          || !Set.of(MAGIC, VERSION_1_MAGIC).contains(content.getInt())
          || content.getInt() != computeChecksum(content.slice())) {
        throw new IOException("file '" + NAME + "' has a wrong magic number or checksum");
      }
      if (content.getInt(0) == MAGIC) {
        int bodyBytes = content.getInt();
        content.limit(content.position() + bodyBytes);
      }
      return FinalRecordList.parseFrom(content).getRecordsList();
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
