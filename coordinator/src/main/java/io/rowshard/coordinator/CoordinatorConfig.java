package io.rowshard.coordinator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.Address;
import java.util.List;

/**
 * One coordinator's settings.
 *
 * @param index this coordinator's position in {@code coordinators}
 * @param coordinators the addresses that servers call, in the same order on every coordinator
 * @param listenHost the interface to bind
 * @param evictionEnabled whether a dead, silent or slow server loses its ranges
 * @param balancingEnabled whether ranges move to even out count, load and disk use
 * @param silenceTimeoutNanos how long a server may send no heartbeat, or its log may stall
 * @param startupGraceNanos how long servers may take to return after the whole cluster was down
 * @param slowTimeoutNanos how long a server may be slow before its ranges move
 * @param quarantineNanos how long a server that was silent or slow receives no range; each
 *     repetition doubles it
 * @param balanceIntervalNanos the time between rounds of balancing moves
 * @param commitIntervalNanos the least time before a routine manifest update starts another
 *     transaction
 * @param adminWaitNanos how long an administrative command waits for its effect
 */
public record CoordinatorConfig(
    int index,
    List<Address> coordinators,
    String listenHost,
    boolean evictionEnabled,
    boolean balancingEnabled,
    long silenceTimeoutNanos,
    long startupGraceNanos,
    long slowTimeoutNanos,
    long quarantineNanos,
    long balanceIntervalNanos,
    long commitIntervalNanos,
    long adminWaitNanos) {
  public CoordinatorConfig {
    coordinators = List.copyOf(coordinators);
  }

  /** Starts from the default settings. */
  public static Builder builder(int index, List<Address> coordinators) {
    checkArgument(
        index >= 0 && index < coordinators.size(),
        "index=%s must be at least 0 and below the coordinator count of %s",
        index,
        coordinators.size());
    return new Builder(index, coordinators);
  }

  public Address getAddress() {
    return coordinators.get(index);
  }

  /** Overrides default settings. */
  public static final class Builder {
    private final int index;
    private final List<Address> coordinators;
    private String listenHost;
    private boolean evictionEnabled = true;
    private boolean balancingEnabled = true;
    private long silenceTimeoutNanos = MILLISECONDS.toNanos(1500);
    private long startupGraceNanos = SECONDS.toNanos(10);
    private long slowTimeoutNanos = SECONDS.toNanos(10);
    private long quarantineNanos = SECONDS.toNanos(10);
    private long balanceIntervalNanos = SECONDS.toNanos(2);
    private long commitIntervalNanos = MILLISECONDS.toNanos(20);
    private long adminWaitNanos = SECONDS.toNanos(5);

    private Builder(int index, List<Address> coordinators) {
      this.index = index;
      this.coordinators = coordinators;
      this.listenHost = coordinators.get(index).host();
    }

    public Builder listenHost(String listenHost) {
      this.listenHost = listenHost;
      return this;
    }

    public Builder evictionEnabled(boolean evictionEnabled) {
      this.evictionEnabled = evictionEnabled;
      return this;
    }

    public Builder balancingEnabled(boolean balancingEnabled) {
      this.balancingEnabled = balancingEnabled;
      return this;
    }

    public Builder silenceTimeoutNanos(long silenceTimeoutNanos) {
      this.silenceTimeoutNanos = silenceTimeoutNanos;
      return this;
    }

    public Builder startupGraceNanos(long startupGraceNanos) {
      this.startupGraceNanos = startupGraceNanos;
      return this;
    }

    public Builder slowTimeoutNanos(long slowTimeoutNanos) {
      this.slowTimeoutNanos = slowTimeoutNanos;
      return this;
    }

    public Builder quarantineNanos(long quarantineNanos) {
      this.quarantineNanos = quarantineNanos;
      return this;
    }

    public Builder balanceIntervalNanos(long balanceIntervalNanos) {
      this.balanceIntervalNanos = balanceIntervalNanos;
      return this;
    }

    public Builder commitIntervalNanos(long commitIntervalNanos) {
      this.commitIntervalNanos = commitIntervalNanos;
      return this;
    }

    public Builder adminWaitNanos(long adminWaitNanos) {
      this.adminWaitNanos = adminWaitNanos;
      return this;
    }

    public CoordinatorConfig build() {
      return new CoordinatorConfig(
          index,
          coordinators,
          listenHost,
          evictionEnabled,
          balancingEnabled,
          silenceTimeoutNanos,
          startupGraceNanos,
          slowTimeoutNanos,
          quarantineNanos,
          balanceIntervalNanos,
          commitIntervalNanos,
          adminWaitNanos);
    }
  }
}
