package io.rowshard.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.BackupCommand;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.SnapshotPage;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job's connections to the servers of a cluster. Confined to the event loop. */
public final class ClusterCalls {
  private static final long KEEP_ALIVE_INTERVAL_NANOS = SECONDS.toNanos(3);
  private static final long CALL_TIMEOUT_NANOS = MINUTES.toNanos(3);

  private final EventLoop loop;
  private final ClusterNetwork network;
  private final Map<Address, RpcChannel> channels = new HashMap<>();

  /** The first forwards commands to the active coordinator. */
  private List<Address> gateways;

  private String jobDescription = "";
  private long callTimeoutNanos = CALL_TIMEOUT_NANOS;

  public ClusterCalls(EventLoop loop, Network transport, List<Address> bootstrapServers) {
    checkArgument(!bootstrapServers.isEmpty(), "bootstrapServers must not be empty");
    this.loop = loop;
    network = ClusterNetwork.createForClient(transport);
    network.addAliases(bootstrapServers);
    gateways = new ArrayList<>(bootstrapServers);
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Sets the text that the coordinator logs with the caller of each later command. */
  void setJobDescription(String jobDescription) {
    this.jobDescription = jobDescription;
  }

  /** A call may still wait for one keep-alive interval, because a server holds a poll. */
  void limitCallTimeout(long timeoutNanos) {
    callTimeoutNanos =
        Longs.constrainToRange(timeoutNanos, KEEP_ALIVE_INTERVAL_NANOS, CALL_TIMEOUT_NANOS);
  }

  /** Returns an empty string before the first response. */
  String getClusterId() {
    return network.getClusterId();
  }

  /** Returns at least one server. */
  CompletableFuture<List<ServerInfo>> listLiveServers() {
    return callCoordinator(AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()))
        .thenCompose(
            response -> {
              List<ServerInfo> servers =
                  response.getStatus().getServersList().stream()
                      .filter(status -> status.getServer().getLive() && !status.getUnreachable())
                      .map(ServerStatus::getServer)
                      .toList();
              if (servers.isEmpty()) {
                return failedFuture(new RpcException(Code.UNAVAILABLE, "no server is live"));
              }
              List<Address> addresses = servers.stream().map(ClusterCalls::getAddress).toList();
              network.removeAliases(addresses::contains);
              gateways =
                  Stream.concat(gateways.stream(), addresses.stream())
                      .distinct()
                      .collect(Collectors.toCollection(ArrayList::new));
              return completedFuture(servers);
            });
  }

  CompletableFuture<List<SnapshotInfo>> listSnapshots() {
    return callCoordinator(AdminRequest.newBuilder().setListSnapshots(Empty.getDefaultInstance()))
        .thenApply(AdminResponse::getSnapshotsList);
  }

  CompletableFuture<SnapshotInfo> fetchSnapshot(String name) {
    return listSnapshots()
        .thenCompose(
            snapshots ->
                snapshots.stream()
                    .filter(snapshot -> snapshot.getName().equals(name))
                    .findAny()
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            failedFuture(
                                new RpcException(
                                    Code.NOT_FOUND, "snapshot '" + name + "' does not exist"))));
  }

  /** Returns the tables and all ranges of a snapshot. */
  CompletableFuture<SnapshotPage> fetchRanges(SnapshotInfo snapshot) {
    return fetchPages(snapshot.getSnapshotId(), 0, SnapshotPage.newBuilder());
  }

  private CompletableFuture<SnapshotPage> fetchPages(
      int snapshotId, long afterRangeId, SnapshotPage.Builder result) {
    return sendCommand(
            BackupCommand.newBuilder()
                .setSnapshotId(snapshotId)
                .setListRanges(BackupCommand.ListRanges.newBuilder().setAfterRangeId(afterRangeId)))
        .thenCompose(
            response -> {
              SnapshotPage page = response.getSnapshotPage();
              return page.getRangesCount() == 0
                  ? completedFuture(result.addAllTables(page.getTablesList()).build())
                  : fetchPages(
                      snapshotId,
                      page.getRanges(page.getRangesCount() - 1).getRangeId(),
                      result.addAllRanges(page.getRangesList()));
            });
  }

  CompletableFuture<AdminResponse> sendCommand(BackupCommand.Builder command) {
    return callCoordinator(
        AdminRequest.newBuilder().setBackupCommand(command.setJobDescription(jobDescription)));
  }

  /** Adds the job to the audit log, because it may have failed before its first command. */
  CompletableFuture<AdminResponse> reportFailure(IOException failure) {
    return callCoordinator(
        AdminRequest.newBuilder()
            .setReportFailure(
                AdminRequest.ReportFailure.newBuilder()
                    .setCommand(jobDescription)
                    .setErrorCode(RpcException.getCode(failure).name())));
  }

  CompletableFuture<AdminResponse> callCoordinator(AdminRequest.Builder request) {
    Address gateway = gateways.get(0);
    return callAddress(gateway, Methods.ADMIN, request.build())
        .whenComplete(
            (response, failure) -> {
              if (failure != null && gateways.get(0).equals(gateway)) {
                Collections.rotate(gateways, -1);
              }
            });
  }

  /** A failure names the server. */
  <Q, R> CompletableFuture<R> callServer(ServerInfo server, Method<Q, R> method, Q request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    loop.observe(
        callAddress(getAddress(server), method, request),
        result::complete,
        failure ->
            result.completeExceptionally(
                new RpcException(
                    RpcException.getCode(failure),
                    "server " + server.getClientAddress() + ": " + failure.getMessage())));
    return result;
  }

  private <Q, R> CompletableFuture<R> callAddress(Address address, Method<Q, R> method, Q request) {
    return channels
        .computeIfAbsent(address, unused -> new RpcChannel(loop, network, address))
        .callWhileResponsive(
            method,
            request,
            KEEP_ALIVE_INTERVAL_NANOS,
            KEEP_ALIVE_INTERVAL_NANOS,
            callTimeoutNanos);
  }

  private static Address getAddress(ServerInfo server) {
    return Address.parse(server.getClientAddress());
  }
}
