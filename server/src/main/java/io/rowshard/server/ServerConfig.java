package io.rowshard.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.auto.value.AutoBuilder;
import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.runtime.Address;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.storage.StorageConfig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A server's settings. {@code memoryBytes} sizes every buffer that is not set explicitly.
 *
 * @param listenHost the host that both ports bind to
 * @param rangeMemoryBytes the heap for the objects of ranges, beyond which they borrow session
 *     memory
 * @param groupIntervalNanos a cap on the delay that a client permits so that writes share a group
 * @param timeSliceNanos how long writes, and reads, may each run in one iteration of the event loop
 * @param maxLogBytes the log growth within which every range is flushed; bounds recovery time. At
 *     most a sixth of {@code memoryBytes} applies.
 * @param splitBytes the least stored size at which a range splits
 * @param splitRowsPerSecond the write rate at which a range splits, if a key divides its load
 * @param mergeIdleMillis how long a small range has no write before it merges, unless its table's
 *     time to live is shorter
 * @param tickNanos the interval of heartbeats and maintenance
 * @param commitIntervalNanos how long a manifest update waits for others to share its transaction
 */
public record ServerConfig(
    Address clientAddress,
    Address peerAddress,
    List<Address> coordinators,
    String listenHost,
    String machine,
    String rack,
    long memoryBytes,
    long rangeMemoryBytes,
    long groupIntervalNanos,
    long timeSliceNanos,
    long maxLogBytes,
    long splitBytes,
    double splitRowsPerSecond,
    long mergeIdleMillis,
    long tickNanos,
    long commitIntervalNanos,
    long garbageScanIntervalNanos,
    SegmentConfig segment,
    StorageConfig storage) {

  /** The default of {@code maxLogBytes}, before {@code memoryBytes} limits it. */
  public static final long DEFAULT_MAX_LOG_BYTES = 256L << 20;

  public ServerConfig {
    checkArgument(!coordinators.isEmpty(), "coordinators must not be empty");
    checkArgument(maxLogBytes > 0, "maxLogBytes is %s, but must be positive", maxLogBytes);
    checkArgument(timeSliceNanos > 0, "timeSliceNanos is %s, but must be positive", timeSliceNanos);
    coordinators = List.copyOf(coordinators);
    // A bulk load must reach the log limit, which paces it, before the memtables are full.
    maxLogBytes = Math.min(maxLogBytes, memoryBytes / 9);
  }

  /** Returns these settings, overridden by the cluster's. */
  public ServerConfig applySettings(ClusterSettings settings) {
    return new AutoBuilder_ServerConfig_Builder(this)
        .splitBytes(settings.getValue(ClusterSetting.SPLIT_SIZE, splitBytes))
        .splitRowsPerSecond(
            settings.<Number>getValue(ClusterSetting.SPLIT_RATE, splitRowsPerSecond).doubleValue())
        .build();
  }

  /**
   * Returns the stored size at which a range splits, which leaves a server 100 to 200 ranges of any
   * size. It follows the cluster's mean, or a new server would split every range that it receives.
   */
  public long computeSplitBytes(long meanStoredBytes) {
    return Math.max(splitBytes, meanStoredBytes / 100);
  }

  /** Returns the session memory that ranges may take beyond {@code rangeMemoryBytes}. */
  public long getBorrowableMemoryBytes() {
    return MemoryBudget.computeSessionBytes(memoryBytes) * 3 / 4;
  }

  /** Returns the heap that the pools of a server with {@code memoryBytes} need. */
  public static long computeHeapBytes(long memoryBytes) {
    return MemoryBudget.computeHeapBytes(memoryBytes);
  }

  public static Builder builder(
      Address clientAddress, Address peerAddress, List<Address> coordinators) {
    return new AutoBuilder_ServerConfig_Builder()
        .clientAddress(clientAddress)
        .peerAddress(peerAddress)
        .coordinators(coordinators)
        .listenHost(clientAddress.host())
        .machine(peerAddress.host())
        .rack("")
        .memoryBytes(1536L << 20)
        .groupIntervalNanos(MILLISECONDS.toNanos(50))
        .timeSliceNanos(MILLISECONDS.toNanos(4))
        .maxLogBytes(DEFAULT_MAX_LOG_BYTES)
        .splitBytes(4L << 30)
        .splitRowsPerSecond(2_000)
        // A daily batch keeps the ranges that its load has split.
        .mergeIdleMillis(HOURS.toMillis(25))
        .tickNanos(MILLISECONDS.toNanos(250))
        .commitIntervalNanos(SECONDS.toNanos(1))
        .garbageScanIntervalNanos(SECONDS.toNanos(60));
  }

  /** Overrides single settings. */
  @AutoBuilder
  public abstract static class Builder {
    abstract Builder clientAddress(Address value);

    abstract Builder peerAddress(Address value);

    abstract Builder coordinators(List<Address> value);

    public abstract Builder listenHost(String value);

    public abstract Builder machine(String value);

    public abstract Builder rack(String value);

    public abstract Builder memoryBytes(long value);

    public abstract Builder rangeMemoryBytes(long value);

    public abstract Builder groupIntervalNanos(long value);

    public abstract Builder timeSliceNanos(long value);

    public abstract Builder maxLogBytes(long value);

    public abstract Builder splitBytes(long value);

    public abstract Builder splitRowsPerSecond(double value);

    public abstract Builder mergeIdleMillis(long value);

    public abstract Builder tickNanos(long value);

    public abstract Builder commitIntervalNanos(long value);

    public abstract Builder garbageScanIntervalNanos(long value);

    public abstract Builder segment(SegmentConfig value);

    public abstract Builder storage(StorageConfig value);

    abstract long memoryBytes();

    abstract OptionalLong rangeMemoryBytes();

    abstract Optional<SegmentConfig> segment();

    abstract Optional<StorageConfig> storage();

    abstract ServerConfig autoBuild();

    public final ServerConfig build() {
      if (rangeMemoryBytes().isEmpty()) {
        rangeMemoryBytes(computeHeapBytes(memoryBytes()) / 8); // The share that no pool takes.
      }
      if (segment().isEmpty()) {
        segment(
            SegmentConfig.builder()
                .recoveryCacheBytes(MemoryBudget.computeRecoveryCacheBytes(memoryBytes()))
                .build());
      }
      if (storage().isEmpty()) {
        storage(StorageConfig.forMemory(MemoryBudget.computeCacheBytes(memoryBytes())));
      }
      return autoBuild();
    }
  }
}
