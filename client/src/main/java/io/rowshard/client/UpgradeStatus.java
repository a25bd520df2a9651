package io.rowshard.client;

import java.util.List;

/**
 * The progress of a rolling upgrade.
 *
 * @param clusterVersion the version whose formats and rules all nodes use
 * @param latestClusterVersion the highest version that this client's release supports
 * @param blockers one sentence for each node that prevents {@link Admin#finalizeUpgrade}
 */
public record UpgradeStatus(int clusterVersion, int latestClusterVersion, List<String> blockers) {
  public UpgradeStatus {
    blockers = List.copyOf(blockers);
  }

  /** Returns whether the new features are enabled, so that no rollback is possible. */
  public boolean isFinalized() {
    return clusterVersion >= latestClusterVersion;
  }
}
