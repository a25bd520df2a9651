package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends the leases of owners that may acknowledge writes through replicas that no fence can reach.
 * {@link LogLeases} has the invariant.
 */
final class UnfencedLogs {
  /** The wait for the expiry of a silent owner's lease. */
  private final class LeaseWait {
    final Server owner;
    final int registeredLogId;

    /** The map version that revokes the lease, or 0. */
    final long revocationVersion;

    List<Server> renewingServers;
    long startNanos = loop.getMonotonicNanos();

    LeaseWait(Server owner, boolean isRevoked) {
      this.owner = owner;
      registeredLogId = owner.registration.getLogId();
      revocationVersion = isRevoked ? owner.info.getMapVersion() : 0;
      renewingServers = listRenewingServers(owner, revocationVersion);
    }

    boolean isRevoked() {
      return revocationVersion > 0;
    }

    boolean isObsolete() {
      return owner.isResponsive()
          || owner.registration.getLogId() != registeredLogId
          || (!isRevoked() && !owner.info.getLive());
    }

    /**
     * A server may have renewed the lease just before it left the list, which restarts the wait.
     */
    void updateRenewingServers() {
      if (isRevoked() && renewingServers.isEmpty()) {
        return;
      }
      List<Server> current = listRenewingServers(owner, revocationVersion);
      if (!current.equals(renewingServers)) {
        renewingServers = current;
        startNanos = loop.getMonotonicNanos();
      }
    }
  }

  private final EventLoop loop;
  private final Metadata metadata;
  private final Assigner assigner;
  private final Map<Server, LeaseWait> waitsByOwner = new HashMap<>();

  UnfencedLogs(EventLoop loop, Metadata metadata, Assigner assigner) {
    this.loop = loop;
    this.metadata = metadata;
    this.assigner = assigner;
  }

  /** Records since when each silent server's lease has had no renewal. Call this periodically. */
  void observeOwners() {
    waitsByOwner.values().removeIf(LeaseWait::isObsolete);
    for (Log log : metadata.getLogs()) {
      // A responsive server has either this log open, or has given it up for a later one.
      if (!log.server.isResponsive()) {
        waitsByOwner
            .computeIfAbsent(log.server, owner -> new LeaseWait(owner, !owner.info.getLive()))
            .updateRenewingServers();
      }
    }
  }

  /**
   * Returns the lease that must expire before {@code servers} are declared lost, or null. If {@code
   * isConfirmed}, this revokes the leases of owners that are not evicted.
   */
  @Nullable String findWaitReason(Set<Server> servers, boolean isConfirmed) {
    List<LeaseWait> waits = listWaits(servers);
    for (LeaseWait wait : waits) {
      List<Server> undeclared =
          wait.renewingServers.stream().filter(server -> !isDeclared(server, servers)).toList();
      if (!undeclared.isEmpty()) {
        return "the servers %s may renew the lease of server %s; reconnect them, or stop them and declare them lost too"
            .formatted(undeclared, wait.owner);
      }
    }
    String reason = null;
    for (LeaseWait wait : waits) {
      LeaseWait current = isConfirmed && !wait.isRevoked() ? revokeLease(wait.owner) : wait;
      if (loop.getMonotonicNanos() - current.startNanos < LogLeases.EXPIRY_WAIT_NANOS) {
        reason = "server %s may acknowledge writes until its lease expires".formatted(wait.owner);
      }
    }
    return reason;
  }

  /**
   * Returns whether declaring {@code servers} lost abandons a log whose lease a silent majority can
   * renew forever. Only an operator can know that those servers have stopped.
   */
  boolean needsStoppedMachines(Set<Server> servers) {
    return servers.stream()
            .anyMatch(server -> !server.isResponsive() && !server.info.getDeclaredLost())
        && listWaits(servers).stream()
            .map(wait -> wait.renewingServers)
            .anyMatch(
                renewing ->
                    !renewing.isEmpty()
                        && renewing.stream().allMatch(server -> isDeclared(server, servers)));
  }

  /** Returns the waits for the silent owners that escape a fence once {@code servers} are lost. */
  private List<LeaseWait> listWaits(Set<Server> servers) {
    observeOwners();
    return metadata.getLogs().stream()
        .filter(log -> !log.server.isResponsive() && escapesFence(log, servers))
        .map(log -> requireNonNull(waitsByOwner.get(log.server)))
        .distinct()
        .toList();
  }

  private static boolean isDeclared(Server server, Set<Server> servers) {
    return !server.isResponsive() && (servers.contains(server) || server.info.getDeclaredLost());
  }

  /** Unlike an eviction, this needs no other server to take the owner's ranges. */
  private LeaseWait revokeLease(Server owner) {
    assigner.restartLog(owner);
    metadata.putServer(owner.info.toBuilder());
    LeaseWait wait = new LeaseWait(owner, /* isRevoked= */ true);
    waitsByOwner.put(owner, wait);
    return wait;
  }

  private boolean escapesFence(Log log, Set<Server> servers) {
    Predicate<SegmentReplica> mayAcknowledge =
        replica -> {
          Server holder = requireNonNull(metadata.getServer(replica.getServerId()));
          return isDeclared(holder, servers)
              && holder.info.getIncarnation() == replica.getIncarnation();
        };
    return log.record.getManifest().getSegmentsList().stream()
        .filter(segment -> !segment.getSealed())
        .anyMatch(segment -> segment.getReplicasList().stream().allMatch(mayAcknowledge));
  }

  /**
   * Returns the servers that have not applied {@code revocationVersion}, or the silent ones if that
   * is 0. Returns none if they are no majority in any map that {@code owner} can have. An entry
   * above the owner's last confirmed version may or may not be a member there, so it counts towards
   * that majority, but never against it.
   */
  private List<Server> listRenewingServers(Server owner, long revocationVersion) {
    List<Server> renewingServers = new ArrayList<>();
    List<Server> members = new ArrayList<>();
    for (Server server : metadata.getServers()) {
      boolean mayConfirm =
          revocationVersion == 0
              ? !server.isResponsive()
              : server.maxAppliedMapVersion < revocationVersion;
      boolean isKnownToOwner = server.info.getMapVersion() <= owner.maxAppliedMapVersion;
      if (isKnownToOwner ? LogLeases.isMember(server.info) : mayConfirm) {
        members.add(server);
        if (mayConfirm) {
          renewingServers.add(server);
        }
      }
    }
    return 2 * Server.countMachines(renewingServers) > Server.countMachines(members)
        ? renewingServers
        : List.of();
  }
}
