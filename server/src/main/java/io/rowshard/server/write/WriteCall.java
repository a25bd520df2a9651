package io.rowshard.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.MutationView;
import io.rowshard.protocol.Redirect;
import io.rowshard.protocol.WriteBatch;
import io.rowshard.protocol.WriteOutcome;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.ServerContext;
import io.rowshard.server.admission.Refusal;
import io.rowshard.server.range.Grants;
import io.rowshard.server.session.SessionId;
import org.jspecify.annotations.Nullable;

/** One write request, and its response as the request's batches are decided. */
final class WriteCall implements GroupCommitter.Waiter {
  static final byte[] NO_PAYLOAD = new byte[0];

  private final ServerContext context;
  private final Responder<ByteBuf> responder;
  private final long startNanos;
  private final long groupDelayNanos;
  private final SessionId sessionId;
  private final ByteBuf response =
      Unpooled.buffer(128).writerIndex(WriteOutcome.RESPONSE_HEADER_BYTES);
  private int retryAfterMillis;
  private boolean revealsState;

  /** The parked batches, plus one until the request's frame has been read. */
  private int unfinishedPartCount = 1;

  /** Reads the header of {@code request}. */
  WriteCall(ServerContext context, ByteBuf request, Responder<ByteBuf> responder) {
    this.context = context;
    this.responder = responder;
    startNanos = context.loop().getMonotonicNanos();
    groupDelayNanos = DelayBudget.getGroupNanos(context.config(), request.readUnsignedShort());
    sessionId = SessionId.read(request);
  }

  SessionId getSessionId() {
    return sessionId;
  }

  PeerIdentity getCaller() {
    return responder.getCaller();
  }

  void addOutcome(long sequence, WriteOutcome outcome, byte[] payload) {
    revealsState = true;
    outcome.writeEntry(response, sequence, payload);
  }

  /** Refuses the current mutation of {@code batch} and, to keep their order, all after it. */
  void refuseRemainder(WriteBatch batch, MutationView view, Refusal refusal) {
    retryAfterMillis = Math.max(retryAfterMillis, refusal.retryAfterMillis());
    WriteOutcome outcome = refusal.outcome();
    byte[] payload =
        outcome == WriteOutcome.WRONG_OWNER
            ? encodeRedirect(batch)
            : refusal.reason().getBytes(UTF_8);
    for (; batch.getRemainingBytes() > 0; batch.advance()) {
      outcome.writeEntry(response, batch.peek(view).getSequence(), payload);
      context.metrics().refusedRows.increment();
      if (outcome != WriteOutcome.REFUSED) {
        payload = NO_PAYLOAD;
      } else if (!refusal.appliesToBatch()) {
        outcome = WriteOutcome.RETRY;
        payload = NO_PAYLOAD;
      }
    }
  }

  private byte[] encodeRedirect(WriteBatch batch) {
    RangeRoute route = context.map().findRoute(batch.getRangeId());
    if (route == null || route.getEpoch() <= batch.getEpoch()) {
      return NO_PAYLOAD;
    }
    TableInfo table = context.map().getTable(route.getTableId());
    return table != null && Grants.canLocate(getCaller(), table)
        ? new Redirect(route.getEpoch(), route.getServerId()).encode()
        : NO_PAYLOAD;
  }

  void addPart() {
    unfinishedPartCount++;
  }

  /**
   * After the last part, sends the response as soon as what it reveals is committed.
   *
   * @param groups null if the server has no open log
   */
  void finishPart(@Nullable GroupCommitter groups) {
    if (--unfinishedPartCount > 0) {
      return;
    }
    if (!revealsState) {
      sendResponse();
    } else if (groups == null) {
      onAbort();
    } else {
      groups.holdForAllRecords(this, startNanos + groupDelayNanos);
    }
  }

  @Override
  public void onCommit() {
    sendResponse();
    context.metrics().recordWriteLatency(context.loop().getMonotonicNanos() - startNanos);
  }

  @Override
  public void onAbort() {
    responder.fail(Code.UNAVAILABLE, "the server's log was closed before the write committed");
  }

  private void sendResponse() {
    WriteOutcome.setResponseHeader(
        response, context.map().getVersion(), context.clock().getTimeMillis(), retryAfterMillis);
    responder.respond(response);
  }
}
