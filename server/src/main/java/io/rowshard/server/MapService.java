package io.rowshard.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Serves the cluster map to clients, so that no location request reaches a coordinator. */
final class MapService {
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final int MAX_POLL_COUNT = 50_000;

  private final ServerContext context;
  private final Set<Poll> polls = new LinkedHashSet<>();

  /** A request that waits for a newer map. */
  private final class Poll {
    final GetMapRequest request;
    final Responder<GetMapResponse> responder;
    final EventLoop.Timer timeout;

    Poll(GetMapRequest request, Responder<GetMapResponse> responder) {
      this.request = request;
      this.responder = responder;
      int waitMillis = Math.min(request.getWaitMillis(), MAX_WAIT_MILLIS);
      timeout = context.loop().schedule(MILLISECONDS.toNanos(waitMillis), this::finish);
    }

    void finish() {
      timeout.cancel();
      polls.remove(this);
      respond(request, responder);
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
      respond(request, responder);
    } else if (polls.size() >= MAX_POLL_COUNT) {
      responder.fail(Code.UNAVAILABLE, "the server holds " + MAX_POLL_COUNT + " map requests");
    } else {
      polls.add(new Poll(request, responder));
    }
  }

  void onMapChanged() {
    for (Poll poll : List.copyOf(polls)) {
      if (context.map().getVersion() > poll.request.getVersion()) {
        poll.finish();
      }
    }
  }

  private void respond(GetMapRequest request, Responder<GetMapResponse> responder) {
    Set<String> tableNames = Set.copyOf(request.getTableNamesList());
    long sinceVersion = Math.max(0, Math.min(request.getVersion(), context.map().getVersion()));
    responder.respond(
        GetMapResponse.newBuilder()
            .setMap(
                context
                    .map()
                    .getUpdate(sinceVersion, table -> tableNames.contains(table.getName())))
            .setWallClockMillis(context.loop().getWallClockMillis())
            .build());
  }
}
