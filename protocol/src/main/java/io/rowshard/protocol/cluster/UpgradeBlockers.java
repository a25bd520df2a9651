package io.rowshard.protocol.cluster;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the nodes that prevent the finalization of an upgrade. */
public final class UpgradeBlockers {
  private UpgradeBlockers() {}

  /** Returns one sentence for each such node, or none if the upgrade is finalized or can be. */
  public static List<String> listBlockers(ClusterStatus status) {
    if (ClusterVersion.fromNumber(status.getClusterVersion()) == ClusterVersion.LATEST) {
      return List.of();
    }
    List<String> blockers = new ArrayList<>();
    for (int index = 0; index < status.getCoordinatorAddressesCount(); index++) {
      String address = status.getCoordinatorAddresses(index);
      if (status.getMissingCoordinatorAddressesList().contains(address)) {
        blockers.add("coordinator " + address + " is down");
      } else if (isOlderCoordinator(status, index)) {
        blockers.add("coordinator " + address + " runs an older release");
      }
    }
    for (ServerStatus server : status.getServersList()) {
      ServerInfo info = server.getServer();
      if (!isOlder(info.getMaxClusterVersion())) {
        continue;
      }
      // Even a decommissioned server answers clients while it has a log, and can be undrained.
      if (info.getLive()) {
        blockers.add("server " + info.getClientAddress() + " runs an older release");
      } else if (info.getState() != ServerInfo.State.DECOMMISSIONED && !info.getDeclaredLost()) {
        blockers.add(
            "server " + info.getClientAddress() + " is down, and last ran an older release");
      }
    }
    return blockers;
  }

  /** Returns why the upgrade cannot be finalized, or null. */
  public static @Nullable String findRefusal(ClusterStatus status) {
    List<String> blockers = listBlockers(status);
    return blockers.isEmpty()
        ? null
        : "%s; 'rowshard upgrade status' lists the nodes that prevent the finalization (%d in all)"
            .formatted(blockers.get(0), blockers.size());
  }

  private static boolean isOlderCoordinator(ClusterStatus status, int index) {
    if (index < status.getCoordinatorMaxClusterVersionsCount()) {
      return isOlder(status.getCoordinatorMaxClusterVersions(index));
    }
    // An active coordinator of release 0.2.0 reports only the names of the releases.
    int activeIndex =
        status.getCoordinatorAddressesList().indexOf(status.getActiveCoordinatorAddress());
    return status.getCoordinatorVersions(index).equals(status.getCoordinatorVersions(activeIndex));
  }

  private static boolean isOlder(int maxClusterVersion) {
    return ClusterVersion.fromNumber(maxClusterVersion) != ClusterVersion.LATEST;
  }
}
