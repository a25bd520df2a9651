package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster version once every node supports it, and from then on keeps older servers out.
 * Both decisions read and change the same {@link Metadata}, so at most one of a finalization and an
 * older server's registration succeeds.
 */
final class ClusterUpgrade {
  private ClusterUpgrade() {}

  /** Returns why {@code server} must not register, or null. */
  static @Nullable String findRegistrationRefusal(Metadata metadata, ServerInfo server) {
    ClusterVersion supported = ClusterVersion.fromNumber(server.getMaxClusterVersion());
    return supported.isAtLeast(metadata.getClusterVersion())
        ? null
        : "the cluster has been finalized at cluster version %d, but this server's release supports only version %d; start it with the newer release"
            .formatted(metadata.getClusterVersion().getNumber(), supported.getNumber());
  }

  static void finalizeUpgrade(Metadata metadata) throws RpcException {
    if (metadata.getClusterVersion() == ClusterVersion.LATEST) {
      return;
    }
    List<String> olderServers =
        metadata.getServers().stream()
            .map(server -> server.info)
            .filter(info -> info.getState() != ServerInfo.State.DECOMMISSIONED)
            .filter(info -> !info.getDeclaredLost())
            .filter(info -> info.getMaxClusterVersion() < ClusterVersion.LATEST.getNumber())
            .map(ServerInfo::getClientAddress)
            .toList();
    if (!olderServers.isEmpty()) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, "servers run an older release: " + olderServers);
    }
    metadata.raiseClusterVersion();
    VersionMigrations.applyMigrations(metadata);
  }
}
