package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.internal.ClientContext;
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

  /** Of the writes that have been sent. */
  private long highestSequence;

  private boolean hasUnacknowledgedOutcomes;

  /** When the client counts as idle, or {@link Long#MAX_VALUE} while it has pending writes. */
  private long idleStartNanos = Long.MAX_VALUE;

  /** {@code servers} is a live view. */
  AcknowledgementSender(
      ClientContext context, WriteLedger ledger, UUID session, Collection<ServerQueue> servers) {
    this.context = context;
    this.ledger = ledger;
    this.session = session;
    this.servers = servers;
  }

  /** Counts the outcomes that {@code call} may create. */
  void recordCall(WriteCall call) {
    ServerQueue server = call.server;
    server.hasSentWrites = true;
    for (PendingWrite write : call.writes) {
      highestSequence = Math.max(highestSequence, write.sequence);
      if (write.type.isReadModifyWrite()) {
        server.unacknowledgedBytes +=
            OUTCOME_OVERHEAD_BYTES + write.getKeyLength() + (long) Long.BYTES * write.columnCount;
        hasUnacknowledgedOutcomes = true;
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
    AcknowledgeRequest request =
        createRequest(highestSequence).setReleasesSession(!ledger.hasUnansweredAttempt()).build();
    servers.stream()
        .filter(server -> server.hasSentWrites)
        .forEach(server -> sendRequest(server, request));
  }

  /** Acknowledges all outcomes of an idle client. Returns when to call again at the latest. */
  long acknowledgeIfIdle(long nowNanos) {
    idleStartNanos =
        hasUnacknowledgedOutcomes && ledger.getOldest() == null
            ? Math.min(idleStartNanos, nowNanos + IDLE_NANOS)
            : Long.MAX_VALUE;
    if (nowNanos >= idleStartNanos) {
      hasUnacknowledgedOutcomes = false;
      idleStartNanos = Long.MAX_VALUE;
      servers.forEach(this::scheduleAcknowledgement);
    }
    return idleStartNanos;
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
