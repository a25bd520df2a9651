package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.FakeCluster.Answer;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.proto.CreditRequest;
import io.rowshard.protocol.proto.CreditResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A server of a {@link FakeCluster} whose misbehavior a test scripts. */
final class FakeServer {
  record ReceivedRequest(long nanos, boolean isUrgent, int rowCount) {}

  final int id;
  final Address address;
  final EventLoop loop;
  final List<ReceivedRequest> requests = new ArrayList<>();
  int mapRequestCount;
  int sentRouteCount;
  int creditRequestCount;
  CreditRequest lastCreditRequest;
  int acknowledgementCount;
  AcknowledgeRequest lastAcknowledgement;
  int windowBytes = Integer.MAX_VALUE;

  /** The most that one credit grants. With 0, credit requests wait. */
  int maxCreditBytes = Integer.MAX_VALUE;

  Duration replyDelay = Duration.ZERO;

  /** Passes between the computation of a map answer and its transmission. */
  Duration mapReplyDelay = Duration.ZERO;

  /** If set, answers every mutation with this refusal. {@code OVERLOADED} also refuses gets. */
  WriteOutcome refusal;

  /** Gives the refusal of each batch that is otherwise admitted, or null to admit it. */
  Function<WriteBatch, WriteOutcome> admission = batch -> null;

  /** If set, fails each write request and each get with this code. */
  Code callFailure;

  /** If positive, {@link #callFailure} of a write request is {@code OVERLOADED} with this hint. */
  int retryAfterMillis;

  int failedCallCount;

  /** Whether write requests are discarded before they are applied. */
  boolean dropsRequests;

  /** Scan requests that fail this test get no response. */
  volatile Predicate<ScanRequest> scanFilter = request -> true;

  int maxScanByteLimit;

  /** Rewrites the entries of each write response; a null result drops the response. */
  UnaryOperator<List<Answer>> replyFilter = UnaryOperator.identity();

  private final FakeCluster cluster;
  private final Map<Runnable, GetMapRequest> longPolls = new LinkedHashMap<>();

  FakeServer(FakeCluster cluster, int id, EventLoop loop, Network network, Address address) {
    this.cluster = cluster;
    this.id = id;
    this.loop = loop;
    this.address = address;
    RpcServer rpc = new RpcServer(ClusterNetwork.createForNode(network, "fake"), Long.MAX_VALUE);
    rpc.register(Methods.WRITE, this::handleWrite);
    rpc.register(Methods.REQUEST_CREDIT, this::handleCreditRequest);
    rpc.register(
        Methods.CLAIM_OUTCOMES,
        (request, responder) -> responder.respond(Empty.getDefaultInstance()));
    rpc.register(
        Methods.ACKNOWLEDGE,
        (request, responder) -> {
          acknowledgementCount++;
          lastAcknowledgement = request;
          responder.respond(Empty.getDefaultInstance());
        });
    rpc.register(Methods.GET_MAP, this::handleGetMap);
    rpc.register(Methods.GET, this::handleGet);
    rpc.register(Methods.SCAN, this::handleScan);
    try {
      rpc.listen(address, Limits.MAX_FRAME_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Applies {@code filter} to the next write response only. */
  void filterNextReply(UnaryOperator<List<Answer>> filter) {
    replyFilter =
        answers -> {
          replyFilter = UnaryOperator.identity();
          return filter.apply(answers);
        };
  }

  void finishLongPolls() {
    longPolls.forEach(
        (respond, request) -> {
          if (isAnswerable(request)) {
            loop.execute(respond);
          }
        });
  }

  private void handleGetMap(GetMapRequest request, Responder<GetMapResponse> responder) {
    mapRequestCount++;
    Runnable respond =
        new Runnable() {
          @Override
          public void run() {
            if (longPolls.remove(this) != null) {
              GetMapResponse response =
                  GetMapResponse.newBuilder()
                      .setClusterTimeMillis(loop.getWallClockMillis())
                      .addAllDeniedTableNames(
                          request.getTableNamesList().stream()
                              .filter(cluster.deniedTables::contains)
                              .toList())
                      .setMap(
                          cluster.map.getUpdate(
                              request.getVersion(),
                              table -> request.getTableNamesList().contains(table.getName())))
                      .build();
              sentRouteCount += response.getMap().getRoutesCount();
              if (mapReplyDelay.isZero()) {
                responder.respond(response);
              } else {
                loop.schedule(mapReplyDelay.toNanos(), () -> responder.respond(response));
              }
            }
          }
        };
    longPolls.put(respond, request);
    loop.schedule(
        isAnswerable(request) ? 0 : MILLISECONDS.toNanos(request.getWaitMillis()), respond);
  }

  private boolean isAnswerable(GetMapRequest request) {
    return request.getWaitsForServerChange()
        ? cluster.map.getServers().stream()
            .anyMatch(server -> server.getMapVersion() > request.getVersion())
        : cluster.map.getVersion() > request.getVersion();
  }

  private void handleCreditRequest(CreditRequest request, Responder<CreditResponse> responder) {
    creditRequestCount++;
    lastCreditRequest = request;
    pollCredit(
        request,
        responder,
        loop.getMonotonicNanos() + MILLISECONDS.toNanos(request.getWaitMillis()));
  }

  /** Sees a {@link #refusal} in advance, but not one of {@link #admission}. */
  private void pollCredit(
      CreditRequest request, Responder<CreditResponse> responder, long dueNanos) {
    CreditResponse.Builder response =
        CreditResponse.newBuilder()
            .setWindowBytes(refusal == WriteOutcome.OVERLOADED ? 0 : windowBytes)
            .setMapVersion(cluster.map.getVersion())
            .setRefusalReason("scripted refusal");
    for (int i = 0; i < request.getRangeIdsCount(); i++) {
      if (!cluster.isOwner(id, request.getRangeIds(i), request.getEpochs(i))) {
        response.addWrongOwnersBuilder().setIndex(i);
      } else if (refusal == WriteOutcome.RETRY) {
        response.addRefusedIndexes(i);
      }
    }
    if (response.getWrongOwnersCount() == 0) {
      boolean isRefused = refusal == WriteOutcome.RETRY;
      if (!isRefused && refusal != WriteOutcome.OVERLOADED && maxCreditBytes > 0) {
        response.setCreditBytes(Math.min(request.getByteCount(), maxCreditBytes));
      } else if ((!isRefused || request.getWaitsForRange())
          && loop.getMonotonicNanos() < dueNanos) {
        loop.schedule(MILLISECONDS.toNanos(5), () -> pollCredit(request, responder, dueNanos));
        return;
      }
    }
    responder.respond(response.build());
  }

  private void handleWrite(ByteBuf request, Responder<ByteBuf> responder) {
    if (dropsRequests) {
      return;
    }
    if (callFailure != null) {
      failedCallCount++;
      if (retryAfterMillis > 0) {
        responder.failAsOverloaded(retryAfterMillis, "scripted failure");
      } else {
        responder.fail(callFailure, "scripted failure");
      }
      return;
    }
    boolean isUrgent = request.readUnsignedShort() == 0;
    long sessionId = request.skipBytes(Long.BYTES).readLong();
    List<Answer> answers = new ArrayList<>();
    while (request.isReadable()) {
      applyBatch(sessionId, new WriteBatch(request), answers);
    }
    requests.add(new ReceivedRequest(loop.getMonotonicNanos(), isUrgent, answers.size()));
    List<Answer> filtered = replyFilter.apply(answers);
    if (filtered != null) {
      ByteBuf response =
          Unpooled.buffer()
              .writeLong(cluster.map.getVersion())
              .writeLong(loop.getWallClockMillis())
              .writeInt(windowBytes);
      filtered.forEach(
          answer -> answer.outcome().writeEntry(response, answer.sequence(), answer.payload()));
      loop.schedule(replyDelay.toNanos(), () -> responder.respond(response));
    }
  }

  private void applyBatch(long sessionId, WriteBatch batch, List<Answer> answers) {
    WriteOutcome batchRefusal =
        cluster.isOwner(id, batch.getRangeId(), batch.getEpoch())
            ? refusal
            : WriteOutcome.WRONG_OWNER;
    if (batchRefusal == null) {
      batchRefusal = admission.apply(batch);
    }
    if (batchRefusal == null) {
      cluster.acknowledge(sessionId, batch);
    }
    for (MutationView mutation = new MutationView();
        batch.getRemainingBytes() > 0;
        batch.advance()) {
      long leadMillis = batch.peek(mutation).getDeadlineMillis() - loop.getWallClockMillis();
      if (batchRefusal == null && Math.abs(leadMillis) > Limits.MAX_DELIVERY_TIMEOUT_MILLIS) {
        batchRefusal = WriteOutcome.DENIED;
      }
      answers.add(
          batchRefusal == null
              ? cluster.apply(sessionId, batch, mutation)
              : new Answer(
                  mutation.getSequence(), batchRefusal, "scripted refusal".getBytes(UTF_8)));
    }
  }

  private void handleGet(GetRequest request, Responder<ByteBuf> responder) {
    if (callFailure != null) {
      responder.fail(callFailure, "scripted failure");
    } else if (refusal == WriteOutcome.OVERLOADED) {
      responder.failAsOverloaded(20, "scripted refusal");
    } else if (checkOwner(request.getRangeId(), request.getEpoch(), responder)) {
      var rows = cluster.getRows(request.getRangeId());
      responder.respond(
          ColumnPage.writeHeader(Unpooled.buffer(), ColumnPage.NO_READ_ID, 0)
              .writeBytes(
                  encodeCells(
                      rows.getOrDefault(
                          request.getRowKey().toByteArray(), Collections.emptySortedMap()))));
    }
  }

  private void handleScan(ScanRequest request, Responder<ByteBuf> responder) {
    maxScanByteLimit = Math.max(maxScanByteLimit, request.getByteLimit());
    if (!scanFilter.test(request)) {
      return;
    }
    if (!checkOwner(request.getRangeId(), request.getEpoch(), responder)) {
      return;
    }
    byte[] startKey = request.getStartKey().toByteArray();
    ByteBuf page = Unpooled.buffer();
    byte[] resumeKey = new byte[0];
    int rowCount = 0;
    for (var row : cluster.getRows(request.getRangeId()).tailMap(startKey, true).entrySet()) {
      if (!Keys.isInRange(row.getKey(), startKey, request.getEndKey().toByteArray())) {
        break;
      }
      if (rowCount++ == request.getRowLimit() || page.readableBytes() >= request.getByteLimit()) {
        resumeKey = row.getKey();
        break;
      }
      ByteBuf cells = encodeCells(row.getValue());
      ScanPage.writeRowHeader(page, row.getKey().length, cells.readableBytes())
          .writeBytes(row.getKey())
          .writeBytes(cells);
    }
    ScanPage.writeTrailer(page, resumeKey);
    responder.respond(page);
  }

  private boolean checkOwner(long rangeId, int epoch, Responder<?> responder) {
    boolean isOwner = cluster.isOwner(id, rangeId, epoch);
    if (!isOwner) {
      responder.fail(Code.WRONG_OWNER, "range " + rangeId + " is not here");
    }
    return isOwner;
  }

  private static ByteBuf encodeCells(SortedMap<byte[], byte[]> row) {
    ByteBuf cells = row.isEmpty() ? Unpooled.EMPTY_BUFFER : Unpooled.buffer().writeLong(0);
    row.forEach(
        (column, value) ->
            CellCursor.writeHeader(cells, column.length, value.length)
                .writeBytes(column)
                .writeBytes(value));
    return cells;
  }
}
