package io.rowshard.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.FetchMapRequest;
import io.rowshard.protocol.proto.FetchMapResponse;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.Flow;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.admission.Task;
import io.rowshard.server.cluster.IdentityFile;
import io.rowshard.server.cluster.ServerClock;
import io.rowshard.server.lifecycle.RangeHost;
import io.rowshard.server.range.Grants;
import io.rowshard.server.write.GroupCommitter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the cluster map to clients, so that no location request reaches a coordinator. */
public final class MapService {
  /** {@link Methods#GET_MAP} with a response that is already encoded. */
  public static final Method<GetMapRequest, ByteBuf> METHOD =
      new Method<>(
          Methods.GET_MAP.id(),
          Methods.GET_MAP.name(),
          Methods.GET_MAP.requiredRole(),
          Methods.GET_MAP.requestCodec(),
          Codec.RAW,
          Methods.GET_MAP.maxRequestBytes());

  private static final long MAX_CACHED_BYTES = 16 << 20;
  private static final String NO_LOG_MESSAGE = "the server has no open log, so its map may be old";

  /** A server without a log receives no map, so a longer poll would hide changes from a client. */
  private static final int MAX_WAIT_MILLIS_WITHOUT_LOG = 2_000;

  /** An estimate of the heap that a table name takes, apart from its text. */
  private static final int TABLE_NAME_OVERHEAD_BYTES = 56;

  private final EventLoop loop;
  private final ServerClock clock;
  private final ClusterMap map;
  private final IdentityFile identity;
  private final Admission admission;
  private final ServerMetrics metrics;
  private final Set<Poll> polls = new LinkedHashSet<>();

  /**
   * All responses together take turns as one range does. Reads that wait for disks do not delay
   * them.
   */
  private final Flow flow = new Flow();

  /** After a failover every client asks for the same update, so it is encoded once. */
  private final LoadingCache<Query, byte[]> encodedUpdates =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher(
              (Query query, byte[] update) ->
                  HeldRequest.OVERHEAD_BYTES
                      + estimateHeapBytes(query.tableNames())
                      + update.length)
          .build(CacheLoader.from(this::encodeUpdate));

  /** The entries of the servers at the previous change of the map. Not iterated. */
  private final Map<Integer, ServerInfo> serversById = new HashMap<>();

  /** The version of the latest change to a server's entry, apart from returns after evictions. */
  private long serverChangeVersion;

  /** The tables that clients see, at the previous change of the map. Not iterated. */
  private Map<String, KnownTable> tablesByName = new HashMap<>();

  private record KnownTable(int tableId, long firstSeenNanos) {}

  /** Everything that a response depends on, apart from the clock. */
  private record Query(
      PeerIdentity caller, Set<String> tableNames, long sinceVersion, long mapVersion) {}

  /** A request that waits for a newer map. */
  private final class Poll {
    final GetMapRequest request;
    final Responder<ByteBuf> responder;
    final ClientAccount client;
    @Nullable HeldRequest hold;

    Poll(ClientAccount client, GetMapRequest request, Responder<ByteBuf> responder) {
      this.client = client;
      this.request = request;
      this.responder = responder;
    }

    void start(int waitMillis) {
      hold =
          HeldRequest.tryHold(
              loop,
              client,
              estimateHeapBytes(request.getTableNamesList()),
              MILLISECONDS.toNanos(waitMillis),
              this::finish);
      if (hold == null) {
        admission.refuseAsOverloaded(responder, "it holds " + polls.size() + " map requests");
      } else {
        polls.add(this);
      }
    }

    void finish() {
      requireNonNull(hold).release();
      polls.remove(this);
      admission.getWriteScheduler().submit(new ResponseTask(client, request, responder));
    }
  }

  /** One response, whose encoding may visit every route. */
  private final class ResponseTask extends Task {
    final GetMapRequest request;
    final Responder<ByteBuf> responder;

    ResponseTask(ClientAccount client, GetMapRequest request, Responder<ByteBuf> responder) {
      super(client, client.getWriteFlow(), flow);
      this.request = request;
      this.responder = responder;
    }

    @Override
    protected Status runStep(long deadlineNanos) {
      ByteBuf body = encodeResponse(request, responder.getCaller());
      if (admission.admitsResponse(client, body.readableBytes())) {
        responder.respond(body);
      } else {
        refuse();
      }
      body.release();
      return Status.DONE;
    }

    @Override
    protected int getRequestBytes() {
      return estimateHeapBytes(request.getTableNamesList());
    }

    @Override
    protected void refuse() {
      admission.refuseAsOverloaded(responder, "map responses are behind");
    }
  }

  public MapService(
      EventLoop loop,
      ServerClock clock,
      ClusterMap map,
      IdentityFile identity,
      Admission admission,
      ServerMetrics metrics) {
    this.loop = loop;
    this.clock = clock;
    this.map = map;
    this.identity = identity;
    this.admission = admission;
    this.metrics = metrics;
  }

  /** {@code host} is null while the server has no log. */
  public void handleRequest(
      @Nullable RangeHost host, GetMapRequest request, Responder<ByteBuf> responder) {
    metrics.mapRequests.increment();
    long version = map.getVersion();
    ClientAccount client = admission.getAccount(responder.getPeer());
    if (version == 0) {
      responder.fail(Code.UNAVAILABLE, "the server has not joined the cluster yet");
    } else if (request.getRequireCurrent()) {
      respondIfUnfenced(host, client, request, responder);
    } else if (isAnswerable(request) || request.getWaitMillis() <= 0) {
      admission.getWriteScheduler().submit(new ResponseTask(client, request, responder));
    } else {
      int maxWaitMillis = host == null ? MAX_WAIT_MILLIS_WITHOUT_LOG : Integer.MAX_VALUE;
      new Poll(client, discardUnknownFields(request), responder)
          .start(Math.min(request.getWaitMillis(), maxWaitMillis));
    }
  }

  /** Answers all polls. Call it when the log closes, so that their clients ask other servers. */
  public void finishPolls() {
    List.copyOf(polls).forEach(Poll::finish);
  }

  /** No table change returns before this server has it or its log is fenced. */
  private void respondIfUnfenced(
      @Nullable RangeHost host,
      ClientAccount client,
      GetMapRequest request,
      Responder<ByteBuf> responder) {
    ResponseTask task = new ResponseTask(client, discardUnknownFields(request), responder);
    long heldBytes = HeldRequest.OVERHEAD_BYTES + (long) task.getRequestBytes();
    if (host == null) {
      responder.fail(Code.UNAVAILABLE, NO_LOG_MESSAGE);
    } else if (!client.tryReserveRequest(heldBytes)) {
      task.refuse();
    } else {
      host.confirmOwnership(
          new GroupCommitter.Waiter() {
            @Override
            public void onCommit() {
              client.releaseRequest(heldBytes);
              admission.getWriteScheduler().submit(task);
            }

            @Override
            public void onAbort() {
              client.releaseRequest(heldBytes);
              responder.fail(Code.UNAVAILABLE, NO_LOG_MESSAGE);
            }
          });
    }
  }

  /** The reservation of a retained request covers only its known fields. */
  private static GetMapRequest discardUnknownFields(GetMapRequest request) {
    return request.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
  }

  /** Serves a server that the coordinator has referred here. */
  public void handleFetch(FetchMapRequest request, Responder<FetchMapResponse> responder) {

    long version = map.getVersion();
    if (request.getVersion() >= version) {
      responder.fail(
          Code.UNAVAILABLE,
          "the request has version=%d, but this server has version=%d"
              .formatted(request.getVersion(), version));
      return;
    }
    responder.respond(
        FetchMapResponse.newBuilder()
            .setMap(map.getUpdate(request.getVersion(), table -> true))
            .setMetadataVersion(identity.getMetadataVersion())
            .build());
  }

  public void onMapChanged() {
    encodedUpdates.invalidateAll();
    map.getServers().forEach(this::updateServerChangeVersion);
    updateKnownTables();
    for (Poll poll : List.copyOf(polls)) {
      if (isAnswerable(poll.request)) {
        poll.finish();
      }
    }
  }

  private void updateKnownTables() {
    Map<String, KnownTable> previousTables = tablesByName;
    tablesByName = new HashMap<>();
    for (TableInfo table : map.getTables()) {
      if (!table.getDropped() && isVisibleToClients(table)) {
        KnownTable previous = previousTables.get(table.getName());
        tablesByName.put(
            table.getName(),
            previous != null && previous.tableId() == table.getTableId()
                ? previous
                : new KnownTable(table.getTableId(), loop.getMonotonicNanos()));
      }
    }
  }

  /**
   * An evicted server has no ranges, so its return cannot help a client that waits for an owner.
   */
  private void updateServerChangeVersion(ServerInfo server) {
    ServerInfo previous = serversById.put(server.getServerId(), server);
    if (previous == null
        || (server.getMapVersion() != previous.getMapVersion()
            && (previous.getLive() || !server.getLive()))) {
      serverChangeVersion = Math.max(serverChangeVersion, server.getMapVersion());
    }
  }

  private static boolean isVisibleToClients(TableInfo table) {
    return table.getSnapshotId() == 0 && !table.getUnpublished();
  }

  private boolean isAnswerable(GetMapRequest poll) {
    return (poll.getWaitsForServerChange() ? serverChangeVersion : map.getVersion())
        > poll.getVersion();
  }

  private static int estimateHeapBytes(Collection<String> tableNames) {
    return tableNames.stream().mapToInt(name -> TABLE_NAME_OVERHEAD_BYTES + name.length()).sum();
  }

  private ByteBuf encodeResponse(GetMapRequest request, PeerIdentity caller) {
    long version = map.getVersion();
    Query query =
        new Query(
            caller,
            Set.copyOf(request.getTableNamesList()),
            Longs.constrainToRange(request.getVersion(), 0, version),
            version);
    GetMapResponse.Builder time =
        GetMapResponse.newBuilder().setClusterTimeMillis(clock.getTimeMillis());
    long nowNanos = loop.getMonotonicNanos();
    for (String name : request.getTableNamesList()) {
      KnownTable table = tablesByName.get(name);
      if (table != null) {
        time.putAgeNanosByTableId(table.tableId(), nowNanos - table.firstSeenNanos());
      }
    }
    // Concatenated encodings merge.
    return Unpooled.wrappedBuffer(encodedUpdates.getUnchecked(query), time.build().toByteArray());
  }

  private byte[] encodeUpdate(Query query) {
    GetMapResponse.Builder response = GetMapResponse.newBuilder();
    Set<String> tableNames = new HashSet<>(query.tableNames());
    for (TableInfo table : map.getTables()) {
      if (!table.getDropped()
          && isVisibleToClients(table)
          && tableNames.contains(table.getName())
          && !Grants.canLocate(query.caller(), table)) {
        tableNames.remove(table.getName());
        response.addDeniedTableNames(table.getName());
      }
    }
    MapUpdate update =
        map.getUpdate(query.sinceVersion(), table -> tableNames.contains(table.getName()));
    response.setMap(
        update.toBuilder()
            .clearTables()
            .addAllTables(
                update.getTablesList().stream()
                    .filter(MapService::isVisibleToClients)
                    .map(table -> Grants.redactGrants(query.caller(), table))
                    .toList()));
    return response.build().toByteArray();
  }
}
