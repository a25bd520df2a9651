package io.rowshard.client;

/**
 * Rows in ascending or descending key order, fetched in pages. A scan continues across moves and
 * splits, and sees every write saved before it began; it is not a snapshot. It can be iterated
 * once, by one thread. After a {@link ErrorCode#TIMEOUT}, the next call continues at the same row.
 */
public interface RowScanner extends Iterable<Row>, AutoCloseable {
  /** Stops fetching. A scanner holds nothing on a server, so this never blocks. */
  @Override
  void close();
}
