package io.rowshard.testing.simulation;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the destruction of synced data within the fault model, without relying on repair: some
 * replica of every file stays intact, and recovery can tell which one it is.
 */
final class DataLossBudget {
  /** How a server loses data, from the mildest to the worst for recovery. */
  enum Loss {
    /** The server reports its files as missing. */
    DETECTABLE,
    /** The server reports a log replica as shorter than it was. */
    SILENT,
    /** The server never answers again. */
    PERMANENT
  }

  private final Map<Node, Loss> losses = new LinkedHashMap<>();

  /**
   * Allows any losses on one server. Allows them on a second if neither is permanent and at most
   * one is silent.
   */
  boolean tryAcquire(Node server, Loss loss) {
    Map<Node, Loss> proposed = new LinkedHashMap<>(losses);
    proposed.merge(server, loss, (first, second) -> first.compareTo(second) > 0 ? first : second);
    boolean isAllowed =
        proposed.size() == 1
            || (proposed.size() == 2
                && proposed.containsValue(Loss.DETECTABLE)
                && !proposed.containsValue(Loss.PERMANENT));
    if (isAllowed) {
      losses.putAll(proposed);
    }
    return isAllowed;
  }
}
