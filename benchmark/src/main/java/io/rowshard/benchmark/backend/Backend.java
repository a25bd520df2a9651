package io.rowshard.benchmark.backend;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store under test. Thread-safe. Methods block, and throw unchecked exceptions. */
public interface Backend extends AutoCloseable {
  /** A range's first key and its server, which is null while the range is unassigned. */
  @SuppressWarnings("ArrayRecordComponent")
  record RangeOwner(byte[] startKey, @Nullable String serverAddress) {}

  /**
   * The counters of one server-side process since it started.
   *
   * @param name identifies the node across restarts
   * @param incarnation changes when the process restarts
   */
  record NodeSample(String name, long incarnation, NodeCounters counters) {}

  String getName();

  int getServerCount();

  default boolean supportsIdempotencyKeys() {
    return true;
  }

  /** Creates {@code table} unless it exists. A {@code timeToLive} of zero means no expiry. */
  void createTableIfAbsent(String table, List<byte[]> splitKeys, Duration timeToLive);

  /** Returns the ranges of {@code table} in key order. */
  List<RangeOwner> listRanges(String table);

  /** Returns when the table's memtables are flushed and due compactions are done. */
  void flushTable(String table);

  /** Samples every server-side process that is reachable. */
  List<NodeSample> sampleNodes();

  /** Opens an independent client. */
  BackendClient connect(ClientSettings settings);

  /** Returns the number of requests that all clients of this back end have sent. */
  RequestCounts getRequestCounts();

  /** Closes the back end and all its clients. */
  @Override
  void close();
}
