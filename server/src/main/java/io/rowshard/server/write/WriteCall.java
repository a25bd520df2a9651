package io.rowshard.server.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.Redirect;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.DeliveryBatcher;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.CreditPool;
import io.rowshard.server.load.LoadMonitor;
import io.rowshard.server.load.RequestLoad;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.SessionId;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One write request, and its response as the request's batches are decided. */
public final class WriteCall implements GroupCommitter.Waiter {
  /** What all calls share. It lives as long as the process, whether or not it has a log. */
  public record Factory(
      EventLoop loop,
      LongSupplier timeMillis,
      ClusterMap map,
      Admission admission,
      ServerMetrics metrics,
      LoadMonitor loadMonitor,
      long groupIntervalNanos) {
    /** Answers a request that arrived while the server had no log, and so no range. */
    public void refuseRequest(ByteBuf request, Responder<ByteBuf> responder) {
      WriteCall call = new WriteCall(this, request, responder);
      while (request.isReadable()) {
        call.refuseRemainder(new WriteBatch(request), Refusal.WRONG_OWNER);
      }
      call.sendResponse();
    }
  }

  static final byte[] NO_PAYLOAD = new byte[0];

  /** An estimate of the heap that a held reply takes, apart from its body. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int QUEUE_DELAY_DIVISOR = 4;

  private final Factory factory;
  private final ClientAccount client;
  private final Responder<ByteBuf> responder;
  private final int requestBytes;
  private final CreditPool.Request creditRequest;
  private final long startNanos;
  private final long arrivalNanos;
  private final long groupDelayNanos;
  private final SessionId sessionId;
  private final ByteBuf response =
      Unpooled.buffer(128).writerIndex(WriteOutcome.RESPONSE_HEADER_BYTES);
  private final RequestLoad load;
  private long groupDueNanos;
  private boolean revealsState;
  private boolean hasAwaitedStorage;
  private long holdStartNanos;
  private int batchCount;
  private long totalQueueNanos;

  /** The unfinished batches, plus one until the request's frame has been read. */
  private int unfinishedPartCount = 1;

  /** Reads the header of {@code request}. */
  WriteCall(Factory factory, ByteBuf request, Responder<ByteBuf> responder) {
    this.factory = factory;
    client = factory.admission.getAccount(responder.getPeer());
    this.responder = responder;
    load = new RequestLoad(factory.loadMonitor, responder);
    requestBytes = request.readableBytes();
    creditRequest = factory.admission.getCredits().startRequest(client, requestBytes);
    startNanos = factory.loop.getMonotonicNanos();
    arrivalNanos = startNanos - factory.loadMonitor.getDelays().estimateWaitNanos(startNanos);
    groupDelayNanos =
        DelayBudget.getGroupNanos(factory.groupIntervalNanos, request.readUnsignedShort());
    groupDueNanos = startNanos + groupDelayNanos;
    sessionId = SessionId.read(request);
  }

  SessionId getSessionId() {
    return sessionId;
  }

  ClientAccount getClient() {
    return client;
  }

  PeerIdentity getCaller() {
    return responder.getCaller();
  }

  void addOutcome(long sequence, WriteOutcome outcome, byte[] payload) {
    checkArgument(!outcome.isRefusal(), "outcome=%s must refuse the rest of its batch", outcome);
    revealsState = true;
    outcome.writeEntry(response, sequence, payload);
  }

  /** Returns whether the client's release can read {@code outcome}. */
  boolean supportsOutcome(WriteOutcome outcome) {
    return outcome.convertForClient(responder.getCallerMaxClusterVersion()) == outcome;
  }

  /** Counts a row that the metrics report once it is committed. */
  void countAppliedRow(Range range, MutationView mutation) {
    load.addRow(range, mutation);
  }

  /** Refuses the current mutation of {@code batch} and, to keep their order, all after it. */
  void refuseRemainder(WriteBatch batch, Refusal refusal) {
    MutationView view = new MutationView();
    revealsState |= refusal.needsBarrier();
    WriteOutcome outcome =
        refusal.outcome().convertForClient(responder.getCallerMaxClusterVersion());
    byte[] payload =
        outcome == WriteOutcome.WRONG_OWNER
            ? encodeRedirect(batch)
            : refusal.reason().getBytes(UTF_8);
    for (; batch.getRemainingBytes() > 0; batch.advance()) {
      boolean isRetriable =
          batch.peek(view).getType() == MutationType.RESOLVE && refusal.exemptsResolves();
      (isRetriable ? WriteOutcome.RETRY : outcome)
          .writeEntry(response, view.getSequence(), payload);
      factory.metrics.refusedRows.increment();
      if (!outcome.isDenial() && outcome != WriteOutcome.PRECEDES_LOSS) {
        payload = NO_PAYLOAD;
      } else if (!refusal.appliesToBatch()) {
        outcome = WriteOutcome.RETRY;
        payload = NO_PAYLOAD;
      }
    }
  }

  /**
   * Like {@link #refuseRemainder}, but gives {@code denial} to every mutation for which {@code
   * denialFinder} returns a reason. Otherwise each would delay the permitted ones by one attempt.
   */
  void denyMutations(
      WriteBatch batch,
      WriteOutcome denial,
      Function<MutationView, @Nullable String> denialFinder) {
    WriteOutcome outcome = denial.convertForClient(responder.getCallerMaxClusterVersion());
    MutationView view = new MutationView();
    revealsState = true; // A former owner may lack a grant that has returned.
    for (; batch.getRemainingBytes() > 0; batch.advance()) {
      String reason = denialFinder.apply(batch.peek(view));
      if (reason == null) {
        WriteOutcome.RETRY.writeEntry(response, view.getSequence(), NO_PAYLOAD);
      } else {
        outcome.writeEntry(response, view.getSequence(), reason.getBytes(UTF_8));
      }
      factory.metrics.refusedRows.increment();
    }
  }

  private byte[] encodeRedirect(WriteBatch batch) {
    Redirect redirect =
        findRedirect(factory.map, getCaller(), batch.getRangeId(), batch.getEpoch());
    return redirect == null ? NO_PAYLOAD : redirect.encode();
  }

  /** Returns the range's location after {@code epoch}, if it has one that the caller may know. */
  static @Nullable Redirect findRedirect(
      ClusterMap map, PeerIdentity caller, long rangeId, int epoch) {
    RangeRoute route = map.findRoute(rangeId);
    if (route == null || route.getEpoch() <= epoch) {
      return null;
    }
    TableInfo table = map.getTable(route.getTableId());
    return table != null && Grants.canLocate(caller, table)
        ? new Redirect(route.getEpoch(), route.getServerId())
        : null;
  }

  /** Returns whether the transport has held this request, to deliver it together with others. */
  boolean isCollected() {
    return groupDelayNanos > 0 && requestBytes <= DeliveryBatcher.MAX_FRAME_BYTES;
  }

  int getRequestBytes() {
    return requestBytes;
  }

  int getResponseBytes() {
    return response.writerIndex();
  }

  /** Records that a batch waits for a run read or a backlog, which depend on other servers too. */
  void recordStorageWait() {
    hasAwaitedStorage = true;
  }

  /** See {@link Admission#tryQueueRequest}. */
  boolean tryQueue(Runnable starter) {
    return factory.admission.tryQueueRequest(client, creditRequest, starter);
  }

  /**
   * Lets the request's group stay open for a part of the time that the request has waited. The
   * longer a server's queue is, the fewer groups it then pays for.
   */
  void recordDequeue() {
    long nowNanos = factory.loop.getMonotonicNanos();
    long delayNanos =
        Math.min(factory.groupIntervalNanos, (nowNanos - startNanos) / QUEUE_DELAY_DIVISOR);
    groupDueNanos = Math.max(groupDueNanos, nowNanos + delayNanos);
  }

  void addPart() {
    unfinishedPartCount++;
    batchCount++;
  }

  /** Like {@link #finishPart}, for a part that {@link #addPart} has added. */
  void finishBatch(GroupCommitter groups) {
    totalQueueNanos += factory.loop.getMonotonicNanos() - startNanos;
    finishPart(groups);
  }

  /** After the last part, sends the response as soon as what it reveals is committed. */
  void finishPart(GroupCommitter groups) {
    if (--unfinishedPartCount > 0) {
      return;
    }
    if (revealsState) {
      holdStartNanos = factory.loop.getMonotonicNanos();
      factory.admission.getBudget().log().charge(OVERHEAD_BYTES + response.capacity());
      groups.holdForAllRecords(this, groupDueNanos);
    } else {
      sendResponse();
    }
    if (isCollected()) {
      groups.finishCollectedRequest();
    }
  }

  private void releaseHeldReply() {
    factory.admission.getBudget().log().release(OVERHEAD_BYTES + response.capacity());
  }

  @Override
  public void onCommit() {
    releaseHeldReply();
    sendResponse();
    long nowNanos = factory.loop.getMonotonicNanos();
    factory.metrics.writeRows.increment(load.recordCommit(nowNanos - arrivalNanos));
    long queuedNanos = holdStartNanos - startNanos;
    long permittedNanos = isCollected() ? 0 : Math.max(0, groupDelayNanos - queuedNanos);
    long storageNanos = hasAwaitedStorage ? queuedNanos : 0;
    factory
        .loadMonitor
        .getDelays()
        .recordWrite(
            nowNanos - arrivalNanos, permittedNanos + storageNanos, queuedNanos - storageNanos);
  }

  @Override
  public void onAbort() {
    releaseHeldReply();
    finishRequest();
    responder.fail(Code.UNAVAILABLE, "the server's log was closed before the write committed");
  }

  private void finishRequest() {
    long queueNanos = totalQueueNanos / Math.max(1, batchCount);
    factory.admission.getCredits().finishRequest(creditRequest, queueNanos);
  }

  private void sendResponse() {
    finishRequest();
    WriteOutcome.setResponseHeader(
        response,
        factory.map.getVersion(),
        factory.timeMillis.getAsLong(),
        factory.admission.getCredits().getWindowBytes(client));
    responder.respond(response);
  }
}
