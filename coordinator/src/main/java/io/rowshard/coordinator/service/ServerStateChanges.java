package io.rowshard.coordinator.service;

import com.google.errorprone.annotations.FormatMethod;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Balancer;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drains, undrains and decommissions servers, singly or as a group. */
final class ServerStateChanges {
  private final Metadata metadata;
  private final Balancer balancer;

  ServerStateChanges(Metadata metadata, Balancer balancer) {
    this.metadata = metadata;
    this.balancer = balancer;
  }

  /** Changes the state of all {@code servers}, or fails and changes none. */
  void setState(List<Server> servers, State requestedState, long baseVersion) throws RpcException {
    // Only the coordinator declares a decommission complete.
    State state = isDecommission(requestedState) ? State.DECOMMISSIONING : requestedState;
    for (Server server : servers) {
      server.requireUnchangedSince(baseVersion);
      if (!isDecommission(state) && Topology.isLeaving(server.info) && !server.isResponsive()) {
        throw createRefusal(
            "server %s is decommissioned and does not run; to use it again, start it first",
            server);
      }
    }
    // Success says that a group may stop together, even if each server was drained singly before.
    if (state != State.ACTIVE && (servers.size() > 1 || !hasState(servers.get(0), state))) {
      verifyRemainingServers(servers);
    }
    for (Server server : servers) {
      ServerInfo.Builder info = server.info.toBuilder();
      // A command without effect also takes a version, which bars older, delayed ones.
      metadata.putServer(hasState(server, state) ? info : info.setState(state));
    }
  }

  /** Returns what the change to {@code state} still waits for, or null if it is complete. */
  @Nullable String findWaitReason(List<Server> servers, State state) throws RpcException {
    if (state == State.ACTIVE) {
      return balancer.refillServers(servers);
    }
    for (Server server : servers) {
      if (isDecommission(state) ? !Topology.isLeaving(server.info) : !server.isLeaving()) {
        throw createRefusal(
            "a later command has set server %s to state=%s", server, server.info.getState());
      }
      if (!server.getRanges().isEmpty()) {
        return "server " + server + " still owns " + server.getRanges().size() + " ranges";
      }
      if (isDecommission(state) && server.info.getState() != State.DECOMMISSIONED) {
        return "server %s still holds %d referenced files"
            .formatted(server, metadata.getFiles().getFileCount(server.id));
      }
    }
    return null;
  }

  /** A leaving server receives no new file, and every file needs three machines. */
  private void verifyRemainingServers(List<Server> leaving) throws RpcException {
    List<Server> remaining =
        metadata.getServers().stream()
            .filter(server -> server.log != null && !server.isLeaving())
            .filter(server -> !leaving.contains(server))
            .toList();
    long machineCount = Server.countMachines(remaining);
    if (machineCount < Server.MIN_MACHINE_COUNT) {
      throw createRefusal(
          "without %s only %d machines would be in service, but writes need %d",
          leaving.size() == 1 ? "server " + leaving.get(0) : "the servers " + leaving,
          machineCount,
          Server.MIN_MACHINE_COUNT);
    }
    if (Server.countMachines(leaving) > 1) {
      verifyGroup(leaving, remaining);
    }
  }

  /** The servers of a group stop together, so no file may have two replicas on drained servers. */
  private void verifyGroup(List<Server> group, List<Server> remaining) throws RpcException {
    Topology topology = metadata.getFiles().getTopology();
    Server first = group.get(0);
    for (Server server : metadata.getServers()) {
      if (topology.areInSameRack(first.id, server.id)) {
        continue;
      }
      if (group.contains(server)) {
        throw createRefusal(
            "the servers %s and %s are not in one rack, so they can hold replicas of the same file",
            first, server);
      }
      if (server.info.getState() == State.DRAINING) {
        throw createRefusal(
            "server %s of another rack is drained; undrain or decommission it first", server);
      }
    }
    int otherRackCount =
        topology.countRacks(
            remaining.stream()
                .map(server -> server.id)
                .filter(id -> !topology.areInSameRack(first.id, id))
                .toList());
    if (otherRackCount < 2) {
      throw createRefusal(
          "a group needs 2 other racks in service, but there are %d, so it can hold two replicas"
              + " of a file; take its servers singly",
          otherRackCount);
    }
  }

  private static boolean hasState(Server server, State state) {
    return isDecommission(state)
        ? Topology.isLeaving(server.info)
        : server.info.getState() == state;
  }

  private static boolean isDecommission(State state) {
    return state == State.DECOMMISSIONING || state == State.DECOMMISSIONED;
  }

  @FormatMethod
  private static RpcException createRefusal(String format, Object... arguments) {
    return new RpcException(Code.INVALID_ARGUMENT, String.format(format, arguments));
  }
}
