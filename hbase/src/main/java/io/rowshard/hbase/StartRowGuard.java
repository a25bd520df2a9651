package io.rowshard.hbase;

import com.google.common.collect.MapMaker;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the retry of one scanner from omitting its start row. After any exception, Flink's source
 * reopens the same {@link Scan} after its last row, or after the start row if it has read none. Not
 * thread-safe.
 */
final class StartRowGuard {
  /** Of the scans that failed before their first result. Keys are weak and compared by identity. */
  private static final Map<Scan, byte[]> UNREAD_START_ROWS = new MapMaker().weakKeys().makeMap();

  private final Scan scan;
  private byte @Nullable [] unreadStartRow;

  /** Throws if {@code scan} now excludes the start row that its previous scanner failed to read. */
  StartRowGuard(Scan scan) throws IOException {
    this.scan = scan;
    byte[] startRow = scan.getStartRow();
    if (Arrays.equals(UNREAD_START_ROWS.remove(scan), startRow) && !scan.includeStartRow()) {
      throw new DoNotRetryIOException(
          "the previous scanner of this Scan failed before its first result, and this retry would omit start_row=%s; to skip that row, use a new Scan"
              .formatted(Bytes.toStringBinary(startRow)));
    }
    unreadStartRow = scan.includeStartRow() && startRow.length > 0 ? startRow.clone() : null;
  }

  void recordSuccess() {
    if (unreadStartRow != null) {
      UNREAD_START_ROWS.remove(scan, unreadStartRow);
      unreadStartRow = null;
    }
  }

  void recordFailure() {
    if (unreadStartRow != null) {
      UNREAD_START_ROWS.put(scan, unreadStartRow);
    }
  }
}
