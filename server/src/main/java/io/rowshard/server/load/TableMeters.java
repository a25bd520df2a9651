package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.rowshard.protocol.proto.TableLoad;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.storage.ChangeSource;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One table's load on one server, which the registry has while it is exported. A scrape from
 * another thread may see stale values.
 */
final class TableMeters {
  private static final String PREFIX = "rowshard.table.";

  private final MeterRegistry registry;
  private Tags tags = Tags.empty();
  private @Nullable Timer writeLatency;
  private List<Meter> meters = List.of();

  private long rowCount;
  private long byteCount;
  private long readCount;
  private long storedBytes;
  private long memtableBytes;
  private long retainedChangeBytes;
  private long readerLagMillis;
  private int rangeCount;

  // The current window.
  private long startRowCount;
  private long startByteCount;
  private long requestCount;
  private long totalLatencyNanos;
  private long maxLatencyNanos;

  TableMeters(MeterRegistry registry) {
    this.registry = registry;
  }

  void register(String tableName) {
    tags = Tags.of("table", tableName);
    writeLatency = ServerMetrics.buildWriteLatencyTimer(PREFIX).tags(tags).register(registry);
    meters =
        List.of(
            writeLatency,
            createCounter("write.rows", "Mutations applied and committed", table -> table.rowCount),
            createCounter(
                "write.bytes", "Request bytes of committed mutations", table -> table.byteCount),
            createCounter("reads", "Gets and scan pages", table -> table.readCount),
            createGauge(
                "stored.bytes", "One copy of the open ranges' runs", table -> table.storedBytes),
            createGauge(
                "memtable.bytes", "Memory of active memtables", table -> table.memtableBytes),
            createGauge(
                "stream.retained.bytes",
                "One copy of the change files",
                table -> table.retainedChangeBytes),
            createGauge(
                "stream.reader.lag.millis",
                "Highest age of a change at its delivery",
                table -> table.readerLagMillis),
            createGauge("ranges", "Ranges open on this server", table -> table.rangeCount));
  }

  private Meter createCounter(String name, String description, ToLongFunction<TableMeters> getter) {
    return FunctionCounter.builder(PREFIX + name, this, table -> (double) getter.applyAsLong(table))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private Meter createGauge(String name, String description, ToLongFunction<TableMeters> getter) {
    return Gauge.builder(PREFIX + name, () -> getter.applyAsLong(this))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  /** Records this table's part of a committed request. */
  void recordRequest(int requestRowCount, int requestByteCount, long latencyNanos) {
    rowCount += requestRowCount;
    byteCount += requestByteCount;
    requestCount++;
    totalLatencyNanos += latencyNanos;
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
    if (writeLatency != null) {
      writeLatency.record(latencyNanos, NANOSECONDS);
    }
  }

  /** Returns the load of the window that has just ended for {@code ranges}, and starts the next. */
  TableLoad.Builder endWindow(double windowSeconds, List<Range> ranges) {
    double readsPerSecond = 0;
    storedBytes = 0;
    memtableBytes = 0;
    retainedChangeBytes = 0;
    readerLagMillis = 0;
    for (Range range : ranges) {
      readsPerSecond += range.getLoad().getReadsPerSecond();
      storedBytes += range.getStore().getStoredBytes();
      memtableBytes += range.getStore().getActiveMemtableBytes();
      ChangeSource changes = range.getStore().getChanges();
      retainedChangeBytes += changes == null ? 0 : changes.getRetainedBytes();
      readerLagMillis = Math.max(readerLagMillis, range.getLoad().takeMaxReaderLagMillis());
    }
    rangeCount = ranges.size();
    readCount += Math.round(readsPerSecond * windowSeconds);
    TableLoad.Builder load =
        TableLoad.newBuilder()
            .setRowsPerSecond((float) ((rowCount - startRowCount) / windowSeconds))
            .setBytesPerSecond((float) ((byteCount - startByteCount) / windowSeconds))
            .setReadsPerSecond((float) readsPerSecond)
            .setWriteRequestCount(requestCount)
            .setTotalWriteLatencyNanos(totalLatencyNanos)
            .setMaxWriteLatencyNanos(maxLatencyNanos)
            .setRetainedChangeBytes(retainedChangeBytes)
            .setReaderLagMillis(readerLagMillis)
            .setMemtableBytes(memtableBytes);
    startRowCount = rowCount;
    startByteCount = byteCount;
    requestCount = 0;
    totalLatencyNanos = 0;
    maxLatencyNanos = 0;
    return load;
  }

  void unregister() {
    meters.forEach(registry::remove);
    meters = List.of();
    writeLatency = null;
  }
}
