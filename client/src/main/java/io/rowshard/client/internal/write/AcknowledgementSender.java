package io.rowshard.client.internal.write;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.UUID;

/**
 * Frees the outcomes that servers retain for this client. A batch acknowledges only the earlier
 * outcomes of its own range, so those of each range's last batch would otherwise stay until they
 * expire. An acknowledgement is not retried, because its loss costs only memory until then.
 */
final class AcknowledgementSender {
  /** About 2,500 increments of one column share a request. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 256 << 10;

  /** An estimate of a server's memory for an outcome, apart from its values. */
  private static final int OUTCOME_OVERHEAD_BYTES = 96;

  private final ClientContext context;
  private final WriteLedger ledger;
  private final UUID session;

  /** Of the increments and appends that have been sent. */
  private long highestSequence;

  AcknowledgementSender(ClientContext context, WriteLedger ledger, UUID session) {
    this.context = context;
    this.ledger = ledger;
    this.session = session;
  }

  /** Counts the outcomes that {@code call} may create. */
  void recordCall(WriteCall call) {
    ServerQueue server = call.server;
    for (PendingWrite write : call.writes) {
      if (write.type.isReadModifyWrite()) {
        server.unacknowledgedBytes +=
            OUTCOME_OVERHEAD_BYTES + (long) Long.BYTES * write.columnCount;
        highestSequence = Math.max(highestSequence, write.sequence);
      }
    }
    if (server.unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
      scheduleAcknowledgement(server);
    }
  }

  /** Acknowledges the outcomes on {@code server} once every write sent so far has finished. */
  void scheduleAcknowledgement(ServerQueue server) {
    if (server.unacknowledgedBytes > 0) {
      server.unacknowledgedBytes = 0;
      long sequence = highestSequence;
      ledger.addFlush(sequence, () -> sendAcknowledgement(server, sequence + 1));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the response.
  private void sendAcknowledgement(ServerQueue server, long acknowledgedBelow) {
    RpcChannel channel = server.health.getChannel();
    if (!channel.isOpen()) {
      return;
    }
    AcknowledgeRequest request =
        AcknowledgeRequest.newBuilder()
            .setSessionHigh(session.getMostSignificantBits())
            .setSessionLow(session.getLeastSignificantBits())
            .setAcknowledgedBelow(acknowledgedBelow)
            .addAllUnknownSequences(ledger.listUnknownSequences())
            .build();
    channel.call(Methods.ACKNOWLEDGE, request, context.deliveryTimeoutNanos());
  }
}
