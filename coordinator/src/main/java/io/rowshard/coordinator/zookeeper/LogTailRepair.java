package io.rowshard.coordinator.zookeeper;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * Cuts ZooKeeper's newest log after its last valid record, because ZooKeeper refuses to start on a
 * header or record that a power loss has torn. If the damage had another cause, the result is an
 * old disk, which {@link GuardedQuorumPeer} tolerates.
 *
 * <pre>
 * log:     magic:i32  version:i32  databaseId:i64  record*  zeros
 * record:  adler32:i64  length:i32  transaction  'B'
 * </pre>
 */
final class LogTailRepair {
  private static final int HEADER_BYTES = 16;
  private static final int RECORD_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES + 1;
  private static final byte END_OF_RECORD = 'B';

  /** A logged transaction is somewhat larger than its request. */
  private static final int MAX_TRANSACTION_BYTES = 2 * EmbeddedZooKeeper.MAX_REQUEST_BYTES;

  private LogTailRepair() {}

  /**
   * Also syncs the log, which a killed process may have left in the page cache only.
   *
   * @return whether the log holds any record
   */
  static boolean repairLog(Path log) throws IOException {
    try (FileChannel channel = FileChannel.open(log, READ, WRITE)) {
      long validLength =
          findValidLength(
              new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel))));
      channel.truncate(validLength);
      channel.force(true);
      return validLength > HEADER_BYTES;
    }
  }

  private static long findValidLength(DataInputStream input) throws IOException {
    long validLength = 0;
    try {
      if (input.readInt() != FileTxnLog.TXNLOG_MAGIC) {
        return 0;
      }
      input.skipNBytes(HEADER_BYTES - Integer.BYTES);
      validLength = HEADER_BYTES;
      while (true) {
        long expectedChecksum = input.readLong();
        int length = input.readInt();
        if (length <= 0 || length > MAX_TRANSACTION_BYTES) {
          return validLength;
        }
        Adler32 checksum = new Adler32();
        checksum.update(input.readNBytes(length));
        if (input.readByte() != END_OF_RECORD || checksum.getValue() != expectedChecksum) {
          return validLength;
        }
        validLength += RECORD_OVERHEAD_BYTES + length;
      }
    } catch (EOFException e) {
      return validLength;
    }
  }
}
