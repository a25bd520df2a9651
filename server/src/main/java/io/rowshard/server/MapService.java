package io.rowshard.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import io.rowshard.protocol.proto.FetchMapRequest;
import io.rowshard.protocol.proto.FetchMapResponse;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Serves the cluster map to clients, so that no location request reaches a coordinator. */
final class MapService {
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final long MAX_POLL_BYTES = 32 << 20;

  // Estimates of the heap that a waiting request takes, apart from its encoding.
  private static final int POLL_OVERHEAD_BYTES = 512;
  private static final int TABLE_NAME_OVERHEAD_BYTES = 56;

  private final ServerContext context;
  private final Set<Poll> polls = new LinkedHashSet<>();
  private long pollBytes;

  /** A request that waits for a newer map. */
  private final class Poll {
    final GetMapRequest request;
    final Responder<GetMapResponse> responder;
    final EventLoop.Timer timeout;
    final long sizeBytes;

    Poll(GetMapRequest request, Responder<GetMapResponse> responder) {
      this.request = request;
      this.responder = responder;
      sizeBytes =
          POLL_OVERHEAD_BYTES
              + request.getSerializedSize()
              + (long) TABLE_NAME_OVERHEAD_BYTES * request.getTableNamesCount();
      pollBytes += sizeBytes;
      int waitMillis = Math.min(request.getWaitMillis(), MAX_WAIT_MILLIS);
      timeout = context.loop().schedule(MILLISECONDS.toNanos(waitMillis), this::finish);
    }

    void finish() {
      timeout.cancel();
      polls.remove(this);
      pollBytes -= sizeBytes;
      sendResponse(request, responder);
    }
  }

  MapService(ServerContext context) {
    this.context = context;
  }

  void handleRequest(GetMapRequest request, Responder<GetMapResponse> responder) {
    context.metrics().mapRequests.increment();
    long version = context.map().getVersion();
    if (version == 0) {
      responder.fail(Code.UNAVAILABLE, "the server has not joined the cluster yet");
    } else if (version > request.getVersion() || request.getWaitMillis() <= 0) {
      sendResponse(request, responder);
    } else if (pollBytes >= MAX_POLL_BYTES) {
      responder.fail(Code.UNAVAILABLE, "the server holds " + polls.size() + " map requests");
    } else {
      polls.add(
          new Poll(
              request.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build(),
              responder));
    }
  }

  /** Serves a server that the coordinator has referred here. */
  void handleFetch(FetchMapRequest request, Responder<FetchMapResponse> responder) {
    String clusterId = context.identity().getClusterId();
    long version = context.map().getVersion();
    if (!request.getClusterId().equals(clusterId) || request.getVersion() >= version) {
      responder.fail(
          Code.UNAVAILABLE,
          "the request has cluster_id=%s version=%d, but this server has cluster_id=%s version=%d"
              .formatted(request.getClusterId(), request.getVersion(), clusterId, version));
      return;
    }
    responder.respond(
        FetchMapResponse.newBuilder()
            .setMap(context.map().getUpdate(request.getVersion(), table -> true))
            .setMetadataVersion(context.identity().getMetadataVersion())
            .build());
  }

  void onMapChanged() {
    for (Poll poll : List.copyOf(polls)) {
      if (context.map().getVersion() > poll.request.getVersion()) {
        poll.finish();
      }
    }
  }

  private void sendResponse(GetMapRequest request, Responder<GetMapResponse> responder) {
    PeerIdentity caller = responder.getCaller();
    GetMapResponse.Builder response =
        GetMapResponse.newBuilder().setWallClockMillis(context.loop().getWallClockMillis());
    Set<String> tableNames = new HashSet<>(request.getTableNamesList());
    for (TableInfo table : context.map().getTables()) {
      if (!table.getDropped()
          && tableNames.contains(table.getName())
          && !Grants.canLocate(caller, table)) {
        tableNames.remove(table.getName());
        response.addDeniedTableNames(table.getName());
      }
    }
    long sinceVersion = Math.max(0, Math.min(request.getVersion(), context.map().getVersion()));
    MapUpdate update =
        context.map().getUpdate(sinceVersion, table -> tableNames.contains(table.getName()));
    response.setMap(
        update.toBuilder()
            .clearTables()
            .addAllTables(
                Lists.transform(
                    update.getTablesList(), table -> Grants.redactGrants(caller, table))));
    GetMapResponse built = response.build();
    if (!context.responses().trySend(responder, built, built.getSerializedSize())) {
      responder.fail(
          Code.UNAVAILABLE, "the server is overloaded: clients have not read its responses");
    }
  }
}
