package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.proto.BlockedRecovery;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.simulation.CommittedMetadata.MisplacedFiles;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the cluster's status and compares it with the disks. Declares lost the replicas that block
 * a recovery, but only those that really are lost.
 */
final class Operator {
  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Choices choices;
  private final AsyncAdmin admin;
  private final DiskFaults diskFaults;

  Operator(SimulatedCluster cluster, AsyncAdmin admin, DiskFaults diskFaults) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.choices = new Choices(simulation.getRandom());
    this.admin = admin;
    this.diskFaults = diskFaults;
  }

  /** Checks the status now and at random intervals from now on. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next poll repeats a failed call.
  void pollStatus() {
    simulation.schedule(choices.chooseDuration(200, 2_000), this::pollStatus);
    Set<Replica> missingBefore = findMissingReplicas();
    MisplacedFiles misplacedBefore = cluster.getMetadata().findMisplacedFiles();
    admin
        .getClusterStatus()
        .thenAccept(
            status ->
                simulation.schedule(
                    Duration.ZERO, () -> handleStatus(status, missingBefore, misplacedBefore)));
  }

  /**
   * Declares lost the lost replicas that recoveries wait for. No fault may be in progress: the
   * command would also cover the intact replicas of a server that is down or has an unmounted
   * directory.
   */
  void unblockRecoveries() {
    CompletableFuture<ClusterStatus> status = admin.getClusterStatus();
    if (tryAwait(status)) {
      listServersWithLostReplicas(status.join()).forEach(server -> tryAwait(declareLost(server)));
    }
  }

  /**
   * Confirms the time if the status reports a gap. All clocks must be correct. Returns null once no
   * gap remains, or else the reason for the delay.
   */
  @Nullable String confirmTime() {
    try {
      ClockStatus clocks = simulation.await(admin.getClusterStatus()).getClocks();
      if (clocks.getUnconfirmedGapMillis() > 0) {
        LOG.info("Confirming the time");
        cluster.getCounts().increment("command.confirm_time");
        simulation.await(admin.confirmTime(/* discardsStep= */ choices.isChosen(0.5)));
      }
      return clocks.getMajorityMissing() ? "no majority agrees on the time" : null;
    } catch (CompletionException e) {
      return String.valueOf(e.getCause());
    }
  }

  /**
   * Waits until a machine can be taken away. Returns null then, or else the reason for the delay.
   */
  @Nullable String findReplicationProblem() {
    Set<Replica> missingBefore = findMissingReplicas();
    MisplacedFiles misplacedBefore = cluster.getMetadata().findMisplacedFiles();
    try {
      simulation.await(admin.waitUntilReplicated());
    } catch (CompletionException e) {
      return String.valueOf(e.getCause());
    }
    verifyNoneStaysMissing(missingBefore, "waitUntilReplicated has returned");
    verifyNoneStaysMisplaced(misplacedBefore, "waitUntilReplicated has returned");
    return null;
  }

  private void handleStatus(
      ClusterStatus status, Set<Replica> missingBefore, MisplacedFiles misplacedBefore) {
    cluster
        .getCounts()
        .add("check.status.with_misplaced_file", misplacedBefore.fileIds().isEmpty() ? 0 : 1);
    cluster.getCounts().add("check.status.with_missing_replica", missingBefore.isEmpty() ? 0 : 1);
    if (StatusReport.create(status).problems().isEmpty()) {
      cluster.getCounts().increment("check.status.healthy");
      verifyNoneStaysMissing(missingBefore, "the status is healthy");
      verifyNoneStaysMisplaced(misplacedBefore, "the status is healthy");
    }
    listServersWithLostReplicas(status).stream().filter(Node::isRetired).forEach(this::declareLost);
  }

  private void verifyNoneStaysMissing(Set<Replica> missingBefore, String claim) {
    Set<Replica> missingThroughout = Sets.intersection(missingBefore, findMissingReplicas());
    checkInvariant(
        missingThroughout.isEmpty(),
        Kind.FALSE_HEALTH,
        "%s, but these are missing: %s",
        claim,
        missingThroughout);
  }

  private void verifyNoneStaysMisplaced(MisplacedFiles misplacedBefore, String claim) {
    Set<Long> fileIds = misplacedBefore.retainUntil(cluster.getMetadata().findMisplacedFiles());
    checkInvariant(
        fileIds.isEmpty(),
        Kind.FALSE_HEALTH,
        "%s, but these files lack a rack: %s",
        claim,
        fileIds);
  }

  /** Omits servers that are not ready, since a coordinator cannot notice a crash at once. */
  private Set<Replica> findMissingReplicas() {
    Set<Replica> missing = new HashSet<>(cluster.getMetadata().listNeededReplicas());
    missing.removeIf(replica -> !cluster.isReady(requireNonNull(cluster.findNode(replica.host()))));
    cluster
        .getServers()
        .forEach(server -> ReplicaFiles.listReplicas(server.getMachine()).forEach(missing::remove));
    return missing;
  }

  private List<Node> listServersWithLostReplicas(ClusterStatus status) {
    Set<Node> servers = new LinkedHashSet<>();
    for (BlockedRecovery recovery : status.getReplicas().getBlockedRecoveriesList()) {
      for (ReplicaId id : recovery.getMissingReplicasList()) {
        Replica replica =
            new Replica(id.getFileId(), cluster.getMetadata().getHost(id.getServerId()));
        Node server = requireNonNull(cluster.findNode(replica.host()));
        if (server.isRetired() || !diskFaults.findIntactReplicas(server).contains(replica)) {
          servers.add(server);
        }
      }
    }
    return List.copyOf(servers);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<?> declareLost(Node server) {
    LOG.info("Declaring the replicas of {} lost", server);
    return admin
        .declareReplicasLost(SimulatedCluster.getClientAddress(server))
        .thenRun(() -> cluster.getCounts().increment("command.declare_lost"));
  }

  @CanIgnoreReturnValue
  private boolean tryAwait(CompletableFuture<?> call) {
    return simulation.await(call.handle((result, failure) -> failure == null));
  }
}
