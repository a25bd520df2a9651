package io.rowshard.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.Address;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.storage.StorageConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's settings. {@link Builder#memoryBytes} sizes every buffer that is not set explicitly.
 *
 * @param listenHost the host that both ports bind to
 * @param groupIntervalNanos a cap on the delay that a client permits so that writes share a group
 * @param maxLogBytes the log growth within which every range is flushed; bounds recovery time. At
 *     most a sixth of {@code memoryBytes} applies.
 * @param splitBytes the stored size at which a range splits
 * @param splitRowsPerSecond the write rate at which a range splits, if a key divides its load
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
    long groupIntervalNanos,
    long maxLogBytes,
    long splitBytes,
    double splitRowsPerSecond,
    long tickNanos,
    long commitIntervalNanos,
    long garbageScanIntervalNanos,
    SegmentConfig segment,
    StorageConfig storage) {

  public ServerConfig {
    checkArgument(!coordinators.isEmpty(), "coordinators must not be empty");
    checkArgument(maxLogBytes > 0, "maxLogBytes is %s, but must be positive", maxLogBytes);
    coordinators = List.copyOf(coordinators);
    // A recovery holds unflushed records on the heap of a server of the same size.
    maxLogBytes = Math.min(maxLogBytes, memoryBytes / 6);
  }

  public static Builder builder(
      Address clientAddress, Address peerAddress, List<Address> coordinators) {
    return new Builder(clientAddress, peerAddress, coordinators);
  }

  long getMaxMemtableBytes() {
    return memoryBytes * 3 / 10;
  }

  /** Returns the memtable or log size at which one range is flushed, whatever the others hold. */
  long getRangeFlushBytes() {
    return Math.min(getMaxMemtableBytes() / 8, maxLogBytes / 4);
  }

  /** Returns the limit on each of: uncommitted groups, parked batches, and reads in progress. */
  long getMaxQueueBytes() {
    return memoryBytes / 32;
  }

  long getMaxSessionBytes() {
    return memoryBytes / 10;
  }

  /** Builds a {@link ServerConfig} from the production defaults. */
  public static final class Builder {
    private final Address clientAddress;
    private final Address peerAddress;
    private final List<Address> coordinators;
    private String listenHost;
    private String machine;
    private String rack = "";
    private long memoryBytes = 1536L << 20;
    private long groupIntervalNanos = MILLISECONDS.toNanos(50);
    private long maxLogBytes = 256L << 20;
    private long splitBytes = 4L << 30;
    private double splitRowsPerSecond = 2_000;
    private long tickNanos = MILLISECONDS.toNanos(250);
    private long commitIntervalNanos = SECONDS.toNanos(1);
    private long garbageScanIntervalNanos = SECONDS.toNanos(60);
    private SegmentConfig segment = SegmentConfig.defaults();
    private @Nullable StorageConfig storage;

    private Builder(Address clientAddress, Address peerAddress, List<Address> coordinators) {
      this.clientAddress = clientAddress;
      this.peerAddress = peerAddress;
      this.coordinators = coordinators;
      listenHost = clientAddress.host();
      machine = peerAddress.host();
    }

    public Builder listenHost(String listenHost) {
      this.listenHost = listenHost;
      return this;
    }

    public Builder machine(String machine) {
      this.machine = machine;
      return this;
    }

    public Builder rack(String rack) {
      this.rack = rack;
      return this;
    }

    public Builder memoryBytes(long memoryBytes) {
      this.memoryBytes = memoryBytes;
      return this;
    }

    public Builder groupIntervalNanos(long groupIntervalNanos) {
      this.groupIntervalNanos = groupIntervalNanos;
      return this;
    }

    public Builder maxLogBytes(long maxLogBytes) {
      this.maxLogBytes = maxLogBytes;
      return this;
    }

    public Builder splitBytes(long splitBytes) {
      this.splitBytes = splitBytes;
      return this;
    }

    public Builder splitRowsPerSecond(double splitRowsPerSecond) {
      this.splitRowsPerSecond = splitRowsPerSecond;
      return this;
    }

    public Builder tickNanos(long tickNanos) {
      this.tickNanos = tickNanos;
      return this;
    }

    public Builder commitIntervalNanos(long commitIntervalNanos) {
      this.commitIntervalNanos = commitIntervalNanos;
      return this;
    }

    public Builder garbageScanIntervalNanos(long garbageScanIntervalNanos) {
      this.garbageScanIntervalNanos = garbageScanIntervalNanos;
      return this;
    }

    public Builder segment(SegmentConfig segment) {
      this.segment = segment;
      return this;
    }

    public Builder storage(StorageConfig storage) {
      this.storage = storage;
      return this;
    }

    public ServerConfig build() {
      return new ServerConfig(
          clientAddress,
          peerAddress,
          coordinators,
          listenHost,
          machine,
          rack,
          memoryBytes,
          groupIntervalNanos,
          maxLogBytes,
          splitBytes,
          splitRowsPerSecond,
          tickNanos,
          commitIntervalNanos,
          garbageScanIntervalNanos,
          segment,
          storage != null ? storage : StorageConfig.forMemory(memoryBytes / 10));
    }
  }
}
