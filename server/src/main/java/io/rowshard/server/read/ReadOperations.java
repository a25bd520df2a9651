package io.rowshard.server.read;

import static io.rowshard.protocol.client.ColumnPage.NO_READ_ID;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcPeer;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.range.Range;
import io.rowshard.storage.RangeStore;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the latest request of each client operation, and ends the paged reads that their clients
 * will not continue. A client never learns the ID of a read whose first response is late, lost or
 * refused, so it names its own operation instead. Confined to the event loop.
 */
final class ReadOperations {
  private static final long NO_OPERATION_ID = 0;
  private static final long PROGRESS_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record Key(PeerIdentity caller, long operationId) {}

  private final EventLoop loop;

  /** The requests that are in progress or have left a read open. Not iterated. */
  private final Map<Key, Request> latestRequests = new HashMap<>();

  ReadOperations(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Registers a request, and abandons the previous one of its operation.
   *
   * @param readId the read that the request continues, or {@code NO_READ_ID}
   */
  Request addRequest(Responder<?> responder, long operationId, Range range, long readId) {
    Request request =
        new Request(new Key(responder.getCaller(), operationId), responder.getPeer(), range);
    Request previous =
        operationId == NO_OPERATION_ID ? null : latestRequests.put(request.key, request);
    if (previous != null) {
      if (readId != NO_READ_ID && readId == previous.readId && range.equals(previous.range)) {
        request.readId = readId;
        request.isContinuation = previous.hasSentResponse(request.peer);
      }
      previous.abandon(request.readId);
    }
    return request;
  }

  void cancelOperation(PeerIdentity caller, long operationId) {
    Request request = latestRequests.remove(new Key(caller, operationId));
    if (request != null) {
      request.abandon(NO_READ_ID);
    }
  }

  /** One get or scan request. */
  final class Request {
    private final Key key;
    private final RpcPeer peer;
    private final Range range;

    /** The read that the request continues or, once it is evaluated, has left open. */
    private long readId = NO_READ_ID;

    /** The read that the operation's next request continues. */
    private long continuedReadId = NO_READ_ID;

    /** Where the response ends in the stream to {@link #peer}, once it is sent. */
    private long responseEndOffset = Long.MAX_VALUE;

    private boolean isContinuation;
    private boolean isAbandoned;
    private EventLoop.@Nullable Timer expiry;

    private Request(Key key, RpcPeer peer, Range range) {
      this.peer = peer;
      this.key = key;
      this.range = range;
    }

    /**
     * Returns whether the request continues an open read whose previous response has left this
     * process. Each open read has at most one such request, and has reserved memory for its page.
     */
    boolean isContinuation() {
      return isContinuation;
    }

    private boolean hasSentResponse(RpcPeer recipient) {
      return recipient.equals(peer)
          && peer.getSentBytes() - peer.getPendingBytes() >= responseEndOffset;
    }

    /** Returns whether the client has cancelled the operation or sent a later request for it. */
    boolean isAbandoned() {
      return isAbandoned;
    }

    /** Records the read that the request's page leaves open, or {@code NO_READ_ID}. */
    void setReadId(long openReadId) {
      readId = openReadId;
      if (isAbandoned) {
        cancelRead();
      }
    }

    /** Must be called once, after the request is answered. */
    void finish() {
      responseEndOffset = peer.getSentBytes();
      if (readId == NO_READ_ID || !equals(latestRequests.get(key))) {
        latestRequests.remove(key, this);
      } else {
        monitorResponse(peer.getTransmittedBytes(), loop.getMonotonicNanos());
      }
    }

    /** A read is not idle while its page, or an earlier response, is leaving this process. */
    private void monitorResponse(long previousBytes, long previousProgressNanos) {
      long transmittedBytes = peer.isConnected() ? peer.getTransmittedBytes() : previousBytes;
      boolean hasProgress = transmittedBytes > previousBytes && previousBytes < responseEndOffset;
      if (hasProgress && range.admitsReads()) {
        range.getStore().renewRead(readId);
      }
      long progressNanos = hasProgress ? loop.getMonotonicNanos() : previousProgressNanos;
      if (loop.getMonotonicNanos() - progressNanos >= RangeStore.READ_IDLE_TIMEOUT_NANOS) {
        latestRequests.remove(key, this);
      } else {
        expiry =
            loop.schedule(
                PROGRESS_INTERVAL_NANOS, () -> monitorResponse(transmittedBytes, progressNanos));
      }
    }

    private void abandon(long continuedReadId) {
      this.continuedReadId = continuedReadId;
      isAbandoned = true;
      if (expiry != null) {
        expiry.cancel();
      }
      cancelRead();
    }

    private void cancelRead() {
      if (readId != NO_READ_ID && readId != continuedReadId && range.admitsReads()) {
        range.getStore().cancelRead(readId, key.caller);
      }
    }
  }
}
