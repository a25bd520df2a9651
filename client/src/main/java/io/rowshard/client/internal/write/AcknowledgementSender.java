package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.runtime.StepTimer;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.Collection;
import java.util.UUID;

/**
 * Frees the outcomes and high-water marks that servers retain for this client. A batch acknowledges
 * only the earlier outcomes of its own range, so those of each range's last batch would otherwise
 * stay until they expire. An acknowledgement is not retried, because its loss costs only memory
 * until then.
 */
final class AcknowledgementSender {
  /** About 2,500 increments of one column share a request. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 256 << 10;

  /** An estimate of a server's memory for an outcome, apart from its values. */
  private static final int OUTCOME_OVERHEAD_BYTES = 96;

  /**
   * Applies to all writes of the client. A busy one often pauses longer between its increments, or
   * for each of many servers, and would then acknowledge most increments separately.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final WriteLedger ledger;
  private final UUID session;
  private final Collection<ServerQueue> servers;
  private final Runnable stepRequester;
  private final StepTimer idleTimer;

  /** Of the writes that have been sent. */
  private long highestSequence;

  /** When the client counts as idle, unless it sends another write. */
  private long idleStartNanos;

  /** {@code servers} is a live view. */
  AcknowledgementSender(
      ClientContext context,
      WriteLedger ledger,
      UUID session,
      Collection<ServerQueue> servers,
      Runnable stepRequester) {
    this.context = context;
    this.ledger = ledger;
    this.session = session;
    this.servers = servers;
    this.stepRequester = stepRequester;
    idleTimer = new StepTimer(context.loop(), this::acknowledgeIfIdle);
  }

  /** Counts the outcomes that {@code call} may create. */
  void recordCall(WriteCall call) {
    ServerQueue server = call.server;
    server.hasSentWrites = true;
    idleStartNanos = call.sendNanos + IDLE_NANOS;
    for (PendingWrite write : call.writes) {
      highestSequence = Math.max(highestSequence, write.sequence);
      if (write.type.isReadModifyWrite()) {
        server.unacknowledgedBytes +=
            OUTCOME_OVERHEAD_BYTES + write.getKeyLength() + (long) Long.BYTES * write.columnCount;
        idleTimer.runBy(idleStartNanos);
      }
    }
    if (server.unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
      scheduleAcknowledgement(server);
    }
  }

  /**
   * Acknowledges every outcome, since a closed client resolves nothing. Requires that all writes
   * have finished.
   */
  void close() {
    idleTimer.close();
    AcknowledgeRequest request =
        createRequest(highestSequence).setReleasesSession(!ledger.hasUnansweredAttempt()).build();
    servers.stream()
        .filter(server -> server.hasSentWrites)
        .forEach(server -> sendRequest(server, request));
  }

  private void acknowledgeIfIdle() {
    if (ledger.getOldest() != null) {
      // A stalled client is not idle, and its servers are busy.
      idleTimer.runBy(context.getNowNanos() + IDLE_NANOS);
    } else if (context.getNowNanos() < idleStartNanos) {
      idleTimer.runBy(idleStartNanos);
    } else {
      servers.forEach(this::scheduleAcknowledgement);
      stepRequester.run();
    }
  }

  /** Acknowledges the outcomes on {@code server} once every write sent so far has finished. */
  private void scheduleAcknowledgement(ServerQueue server) {
    if (server.unacknowledgedBytes > 0) {
      server.unacknowledgedBytes = 0;
      AcknowledgeRequest.Builder request = createRequest(highestSequence);
      ledger.addFlush(
          highestSequence,
          () ->
              sendRequest(
                  server, request.addAllUnknownSequences(ledger.listUnknownSequences()).build()));
    }
  }

  private AcknowledgeRequest.Builder createRequest(long lastSequence) {
    return AcknowledgeRequest.newBuilder()
        .setSessionHigh(session.getMostSignificantBits())
        .setSessionLow(session.getLeastSignificantBits())
        .setAcknowledgedBelow(lastSequence + 1);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the response.
  private void sendRequest(ServerQueue server, AcknowledgeRequest request) {
    RpcChannel channel = server.health.getChannel();
    if (channel.isOpen()) {
      channel.call(Methods.ACKNOWLEDGE, request, context.deliveryTimeoutNanos());
    }
  }
}
