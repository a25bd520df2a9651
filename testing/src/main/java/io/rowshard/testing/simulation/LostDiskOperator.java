package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.runtime.Address;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/** Declares lost the replicas that block a recovery, as an operator would who reads the status. */
final class LostDiskOperator {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final AsyncAdmin admin;

  LostDiskOperator(SimulatedCluster cluster, AsyncAdmin admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next poll repeats a failed call.
  void pollStatus() {
    cluster.getSimulation().schedule(POLL_INTERVAL, this::pollStatus);
    if (cluster.findUnavailability() != null) {
      admin.getClusterStatus().thenAccept(this::declareBlockingReplicasLost);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void declareBlockingReplicasLost(ClusterStatus status) {
    Set<Integer> serverIds =
        status.getReplicas().getBlockedRecoveriesList().stream()
            .flatMap(recovery -> recovery.getMissingReplicasList().stream())
            .map(ReplicaId::getServerId)
            .collect(Collectors.toSet());
    for (ServerStatus server : status.getServersList()) {
      String address = server.getServer().getClientAddress();
      Node node = requireNonNull(cluster.findNode(Address.parse(address).host()));
      boolean hasLostReplicas =
          node.isRetired()
              || server.getReplicas().getMissingCount() + server.getReplicas().getCorruptCount()
                  > 0;
      if (serverIds.contains(server.getServer().getServerId()) && hasLostReplicas) {
        admin
            .declareReplicasLost(address)
            .thenRun(() -> cluster.getCounts().increment("command.declare_lost"));
      }
    }
  }
}
