package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.UpgradeBlockers;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version once every node supports it, and from then on keeps older servers out.
 * Both decisions read and change the same {@link Metadata}, so at most one of a finalization and an
 * older server's registration succeeds.
 */
final class ClusterUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterUpgrade.class);

  private ClusterUpgrade() {}

  /** Returns why {@code server} must not register, or null. */
  static @Nullable String findRegistrationRefusal(Metadata metadata, ServerInfo server) {
    ClusterVersion supported = ClusterVersion.fromNumber(server.getMaxClusterVersion());
    return supported.isAtLeast(metadata.getClusterVersion())
        ? null
        : "the cluster has been finalized at cluster version %d, but this server's release supports only version %d; start it with the newer release"
            .formatted(metadata.getClusterVersion().getNumber(), supported.getNumber());
  }

  /** {@code status} describes the present state of {@code metadata} and of the coordinators. */
  static void finalizeUpgrade(Metadata metadata, ReplicaService replicas, ClusterStatus status)
      throws RpcException {
    ClusterVersion previousVersion = metadata.getClusterVersion();
    if (previousVersion == ClusterVersion.LATEST) {
      return;
    }
    String refusal = UpgradeBlockers.findRefusal(status);
    if (refusal != null) {
      throw new RpcException(Code.INVALID_ARGUMENT, refusal);
    }
    metadata.raiseClusterVersion();
    VersionMigrations.applyMigrations(metadata, replicas, previousVersion);
    LOG.info("Finalizing the upgrade at cluster_version={}", ClusterVersion.LATEST.getNumber());
  }
}
