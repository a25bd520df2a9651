package io.rowshard.benchmark.backend;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Work done by a server-side process. A counter that a store does not expose is zero.
 *
 * @param groupCount log groups written; each is synced once on every replica
 * @param syncCount disk syncs of this process, for its own log and as a replica
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record NodeCounters(
    long cpuMillis,
    long groupCount,
    long syncCount,
    long writeRequestCount,
    long locationRequestCount) {
  public static final NodeCounters ZERO = new NodeCounters(0, 0, 0, 0, 0);

  public NodeCounters plus(NodeCounters other) {
    return plusScaled(other, 1);
  }

  public NodeCounters minus(NodeCounters other) {
    return plusScaled(other, -1);
  }

  /** Returns {@code this + other * factor}. */
  public NodeCounters plusScaled(NodeCounters other, double factor) {
    return new NodeCounters(
        cpuMillis + Math.round(other.cpuMillis * factor),
        groupCount + Math.round(other.groupCount * factor),
        syncCount + Math.round(other.syncCount * factor),
        writeRequestCount + Math.round(other.writeRequestCount * factor),
        locationRequestCount + Math.round(other.locationRequestCount * factor));
  }
}
