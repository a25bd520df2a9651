package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.rpc.Responder;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Bounds the memory of large responses that clients have not read yet, over all connections. */
public final class ResponseBacklog {
  /** Smaller responses are limited only for each connection. */
  private static final int MIN_COUNTED_BYTES = 16 << 10;

  private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private record Response(Responder<?> responder, int sizeBytes, long sendNanos) {}

  private final EventLoop loop;
  private final long maxBytes;

  /** Oldest first. */
  private final List<Response> responses = new ArrayList<>();

  private long usedBytes;

  public ResponseBacklog(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** Sends {@code response} and returns true, or returns false if there is no memory for it. */
  public <R> boolean trySend(Responder<R> responder, R response, int sizeBytes) {
    if (responder.isBacklogged()) {
      return false;
    }
    if (sizeBytes >= MIN_COUNTED_BYTES) {
      removeFinishedResponses();
      if (usedBytes > maxBytes) {
        return false;
      }
      responses.add(new Response(responder, sizeBytes, loop.getMonotonicNanos()));
      usedBytes += sizeBytes;
    }
    responder.respond(response);
    return true;
  }

  /** While memory is short, this also disconnects the clients that have stopped reading. */
  private void removeFinishedResponses() {
    long cutoffNanos = loop.getMonotonicNanos() - READ_TIMEOUT_NANOS;
    responses.removeIf(
        response -> {
          boolean pending = response.responder.isResponsePending();
          if (pending && (usedBytes <= maxBytes || response.sendNanos > cutoffNanos)) {
            return false;
          }
          if (pending) {
            response.responder.disconnect();
          }
          usedBytes -= response.sizeBytes;
          return true;
        });
  }
}
