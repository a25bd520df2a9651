package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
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

  /** Bounds the work and the size of an acknowledgement that does not wait for pending writes. */
  private static final int MAX_SKIPPED_WRITE_COUNT = 1 << 16;

  /** An estimate of a server's memory for an outcome, apart from its values. */
  private static final int OUTCOME_OVERHEAD_BYTES = 96;

  /**
   * Applies to all writes of the client. A busy one often pauses longer between its increments, or
   * for each of many servers, and would then acknowledge most increments separately.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final PendingWriteTracker tracker;
  private final UUID session;
  private final Collection<ServerQueue> servers;

  /** Of the writes that have been sent. */
  private long highestSequence;

  private boolean hasUnacknowledgedOutcomes;

  /** When the client counts as idle, or {@link Long#MAX_VALUE} while it has pending writes. */
  private long idleStartNanos = Long.MAX_VALUE;

  /** {@code servers} is a live view. */
  AcknowledgementSender(
      ClientContext context,
      PendingWriteTracker tracker,
      UUID session,
      Collection<ServerQueue> servers) {
    this.context = context;
    this.tracker = tracker;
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
   * Counts the results of an applied {@code reply}, which may be far larger than their mutations.
   * They are also acknowledged if a compound is refused, since it may need their memory.
   */
  void recordReply(WriteCall call, WriteReply reply) {
    ServerQueue server = call.server;
    boolean isCompoundRefused = false;
    for (int index = 0; index < call.writes.size(); index++) {
      WriteOutcome outcome = reply.getOutcome(index);
      if (outcome.isSaved()) {
        server.receivedResultBytes += reply.getPayloadLength(index);
      }
      isCompoundRefused |=
          outcome == WriteOutcome.RETRY && call.writes.get(index).type == MutationType.COMPOUND;
    }
    if (server.receivedResultBytes >= (isCompoundRefused ? 1 : MAX_UNACKNOWLEDGED_BYTES)) {
      acknowledgeFinishedWrites(server, highestSequence);
    }
  }

  /** Lists the pending writes as unknown, since any of them may be applied before this request. */
  private void acknowledgeFinishedWrites(ServerQueue server, long maxSequence) {
    List<Long> keptSequences = new ArrayList<>(tracker.listUnknownSequences());
    long lastSequence = maxSequence;
    int skippedCount = 0;
    for (PendingWrite write = tracker.getOldest();
        write != null && write.sequence <= lastSequence;
        write = write.next) {
      if (++skippedCount > MAX_SKIPPED_WRITE_COUNT) {
        lastSequence = write.sequence - 1;
      } else if (write.type.isReadModifyWrite()) {
        keptSequences.add(write.sequence);
      }
    }
    Collections.sort(keptSequences);
    sendRequest(server, createRequest(lastSequence).addAllUnknownSequences(keptSequences).build());
  }

  /**
   * Acknowledges every outcome, since a closed client resolves nothing. Requires that all writes
   * have finished.
   */
  void close() {
    AcknowledgeRequest request =
        createRequest(highestSequence).setReleasesSession(!tracker.hasUnansweredAttempt()).build();
    servers.stream()
        .filter(server -> server.hasSentWrites)
        .forEach(server -> sendRequest(server, request));
  }

  /** Acknowledges all outcomes of an idle client. Returns when to call again at the latest. */
  long acknowledgeIfIdle(long nowNanos) {
    idleStartNanos =
        hasUnacknowledgedOutcomes && !tracker.hasPendingMutation()
            ? Math.min(idleStartNanos, nowNanos + IDLE_NANOS)
            : Long.MAX_VALUE;
    if (nowNanos >= idleStartNanos) {
      hasUnacknowledgedOutcomes = false;
      idleStartNanos = Long.MAX_VALUE;
      servers.forEach(this::scheduleAcknowledgement);
    }
    return idleStartNanos;
  }

  /**
   * Acknowledges the outcomes on {@code server} once every write sent so far has finished. If one
   * is stalled, the others are acknowledged before it, or their outcomes would fill healthy
   * servers.
   */
  private void scheduleAcknowledgement(ServerQueue server) {
    if (server.unacknowledgedBytes > 0) {
      server.unacknowledgedBytes = 0;
      long lastSequence = highestSequence;
      AcknowledgeRequest.Builder request = createRequest(lastSequence);
      EventLoop.Timer stallTimer =
          context
              .loop()
              .schedule(
                  context.tuning().lateNanos(),
                  () -> acknowledgeFinishedWrites(server, lastSequence));
      tracker.addFlush(
          lastSequence,
          /* writer= */ null,
          () -> {
            stallTimer.cancel();
            sendRequest(
                server, request.addAllUnknownSequences(tracker.listUnknownSequences()).build());
          });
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
      server.receivedResultBytes = 0;
      channel.call(Methods.ACKNOWLEDGE, request, context.deliveryTimeoutNanos());
    }
  }
}
