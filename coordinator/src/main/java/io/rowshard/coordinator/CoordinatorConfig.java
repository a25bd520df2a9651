package io.rowshard.coordinator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.auto.value.AutoBuilder;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.runtime.Address;
import java.util.List;

/**
 * One coordinator's settings.
 *
 * @param index this coordinator's position in {@code coordinators}
 * @param coordinators the addresses that servers call, in the same order on every coordinator
 * @param listenHost the interface to bind
 * @param machine nodes with the same machine share one vote on the time
 * @param heapBytes the size of the heap, which limits the metadata
 * @param initialClusterVersion the version of a new cluster; only tests of upgrades lower it
 * @param evictionEnabled whether a dead, silent or slow server loses its ranges, or any server a
 *     range that it cannot open
 * @param balancingEnabled whether ranges move to even out count and load, and files to even out
 *     disk use
 * @param silenceTimeoutNanos how long a server may at least send no heartbeat; one with long gaps
 *     between heartbeats has longer
 * @param stallTimeoutNanos how long its log or event loop may stall, unless {@code
 *     silenceTimeoutNanos} is longer
 * @param startupGraceNanos how long servers may take to return after the whole cluster was down
 * @param serverRetryCycleNanos how long a server may take to call every coordinator; an election
 *     without all coordinators waits this long after a start
 * @param slowTimeoutNanos how long a server may be slow before its ranges begin to move
 * @param quarantineNanos how long a server that was silent or slow receives no range; each
 *     repetition doubles it
 * @param openTimeoutNanos how long an owner may fail to open a range before it moves; each move
 *     doubles it
 * @param balanceIntervalNanos the time between rounds of balancing moves
 * @param minDiskImbalance the share of a disk by which disk use must at least differ before files
 *     move; only tests lower it
 * @param commitIntervalNanos the least time before a routine manifest update starts another
 *     transaction
 * @param adminWaitNanos how long an administrative command waits for its effect
 * @param mapBytesPerSecond the rate of map updates beyond which servers fetch them from each other
 */
public record CoordinatorConfig(
    int index,
    List<Address> coordinators,
    String listenHost,
    String machine,
    long heapBytes,
    ClusterVersion initialClusterVersion,
    boolean evictionEnabled,
    boolean balancingEnabled,
    long silenceTimeoutNanos,
    long stallTimeoutNanos,
    long startupGraceNanos,
    long serverRetryCycleNanos,
    long slowTimeoutNanos,
    long quarantineNanos,
    long openTimeoutNanos,
    long balanceIntervalNanos,
    double minDiskImbalance,
    long commitIntervalNanos,
    long adminWaitNanos,
    int mapBytesPerSecond) {
  public CoordinatorConfig {
    coordinators = List.copyOf(coordinators);
  }

  /** Returns how long a server's log or event loop may stall. */
  public long getEffectiveStallTimeoutNanos() {
    return Math.max(stallTimeoutNanos, silenceTimeoutNanos);
  }

  /** Returns these settings, overridden by the cluster's. */
  public CoordinatorConfig applySettings(ClusterSettings settings) {
    return new AutoBuilder_CoordinatorConfig_Builder(this)
        .evictionEnabled(settings.getValue(ClusterSetting.EVICTION, evictionEnabled))
        .balancingEnabled(settings.getValue(ClusterSetting.BALANCING, balancingEnabled))
        .silenceTimeoutNanos(settings.getValue(ClusterSetting.SILENCE_TIMEOUT, silenceTimeoutNanos))
        .slowTimeoutNanos(settings.getValue(ClusterSetting.SLOW_TIMEOUT, slowTimeoutNanos))
        .build();
  }

  /** Starts from the default settings. */
  public static Builder builder(int index, List<Address> coordinators) {
    checkArgument(
        index >= 0 && index < coordinators.size(),
        "index=%s must be at least 0 and below the coordinator count of %s",
        index,
        coordinators.size());
    return new AutoBuilder_CoordinatorConfig_Builder()
        .index(index)
        .coordinators(coordinators)
        .listenHost(coordinators.get(index).host())
        .machine(coordinators.get(index).host())
        .heapBytes(1152L << 20)
        .initialClusterVersion(ClusterVersion.LATEST)
        .evictionEnabled(true)
        .balancingEnabled(true)
        .silenceTimeoutNanos(MILLISECONDS.toNanos(200))
        .stallTimeoutNanos(MILLISECONDS.toNanos(1500))
        .startupGraceNanos(SECONDS.toNanos(10))
        // A server waits up to 2 s for a coordinator that is silent.
        .serverRetryCycleNanos(MILLISECONDS.toNanos(2500))
        .slowTimeoutNanos(SECONDS.toNanos(2))
        .quarantineNanos(SECONDS.toNanos(10))
        // An attempt that times out takes 5 s, and heartbeats report it with jitter. With an equal
        // timeout, chance would decide whether the second or the third failure moves the range.
        .openTimeoutNanos(SECONDS.toNanos(4))
        .balanceIntervalNanos(SECONDS.toNanos(2))
        .minDiskImbalance(0.01)
        .commitIntervalNanos(MILLISECONDS.toNanos(20))
        .adminWaitNanos(SECONDS.toNanos(5))
        .mapBytesPerSecond(8 << 20);
  }

  /**
   * Returns the size at which a transaction ends. The store caches about 20 copies of that size.
   */
  public int getTransactionBytes() {
    return (int) Math.min(4 << 20, heapBytes / 256);
  }

  public Address getAddress() {
    return coordinators.get(index);
  }

  /** Overrides single settings. */
  @AutoBuilder
  public interface Builder {
    Builder index(int value);

    Builder coordinators(List<Address> value);

    Builder listenHost(String value);

    Builder machine(String value);

    Builder heapBytes(long value);

    Builder initialClusterVersion(ClusterVersion value);

    Builder evictionEnabled(boolean value);

    Builder balancingEnabled(boolean value);

    Builder silenceTimeoutNanos(long value);

    Builder stallTimeoutNanos(long value);

    Builder startupGraceNanos(long value);

    Builder serverRetryCycleNanos(long value);

    Builder slowTimeoutNanos(long value);

    Builder quarantineNanos(long value);

    Builder openTimeoutNanos(long value);

    Builder balanceIntervalNanos(long value);

    Builder minDiskImbalance(double value);

    Builder commitIntervalNanos(long value);

    Builder adminWaitNanos(long value);

    Builder mapBytesPerSecond(int value);

    CoordinatorConfig build();
  }
}
