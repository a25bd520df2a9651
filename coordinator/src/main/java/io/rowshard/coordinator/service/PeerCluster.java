package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends commands to the coordinator of another cluster, through one of its servers. */
final class PeerCluster {
  /** The peer's server forwards a command within this time, or its port is silent. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClusterNetwork network;
  private @Nullable RpcChannel channel;
  private int attemptCount;

  /** An empty {@code clusterId} admits the cluster that answers first. */
  PeerCluster(EventLoop loop, ClusterNetwork ownNetwork, String clusterId) {
    this.loop = loop;
    network = ownNetwork.createForOtherCluster(clusterId);
  }

  /** Makes one attempt. After a failure, the next one uses the next of {@code addresses}. */
  CompletableFuture<ReplicationReport> sendCommand(List<String> addresses, AdminRequest request) {
    if (channel == null || !addresses.contains(channel.getAddress().toString())) {
      close();
      channel =
          new RpcChannel(
              loop, network, Address.parse(addresses.get(attemptCount++ % addresses.size())));
    }
    return channel
        .call(Methods.ADMIN, request, TIMEOUT_NANOS)
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                close();
              }
            })
        .thenApply(AdminResponse::getReplication);
  }

  CompletableFuture<ReplicationReport> describeTable(
      List<String> addresses, String tableName, ReplicationCommand.Describe.Builder describe) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReplicationCommandBuilder().setTableName(tableName).setDescribe(describe);
    return sendCommand(addresses, request.build());
  }

  /** Lets {@code addresses}, which an operator has chosen, be other names of the peer's servers. */
  void addAliases(List<Address> addresses) {
    network.addAliases(addresses);
  }

  void close() {
    RpcChannel closed = channel;
    channel = null;
    if (closed != null) {
      closed.disconnect();
    }
  }
}
