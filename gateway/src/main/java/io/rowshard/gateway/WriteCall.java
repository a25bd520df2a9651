package io.rowshard.gateway;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.gateway.RequestMarshaller.Request;
import io.rowshard.gateway.v1.Mutation;
import io.rowshard.gateway.v1.Outcome;
import io.rowshard.gateway.v1.WriteRequest;
import io.rowshard.gateway.v1.WriteResponse;
import io.rowshard.protocol.Release;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Write} stream, on its own {@link RowWriter}.
 *
 * <p>The next request is read only after the client has buffered the previous one, and while the
 * caller reads its outcomes. HTTP/2 flow control passes both waits on to the caller.
 */
final class WriteCall extends ServerCall.Listener<Request<WriteRequest>> {
  /** Keeps a response below the 4 MiB that gRPC clients accept by default. */
  private static final int TARGET_RESPONSE_BYTES = 256 << 10;

  /** The objects of one pending mutation, here and in the client. */
  private static final int PENDING_OVERHEAD_BYTES = 256;

  /** Tells a caller that the stream is accepted, before it has sent a mutation. */
  private static final Metadata.Key<String> RELEASE_HEADER =
      Metadata.Key.of("rowshard-release", Metadata.ASCII_STRING_MARSHALLER);

  /** A header instead of a field, which a gateway of an earlier release would refuse. */
  static final Metadata.Key<String> UNKEYED_HEADER =
      Metadata.Key.of("rowshard-unkeyed-writes", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> REFUSE_THROTTLED_HEADER =
      Metadata.Key.of("rowshard-refuse-throttled", Metadata.ASCII_STRING_MARSHALLER);

  private final ServerCall<?, WriteResponse> call;
  private final boolean waitsForQuota;
  private final boolean allowsUnkeyed;
  private final RowshardClient client;
  private final RowWriter writer;
  private final MemoryBudget budget;
  private final Executor executor;

  /** Precedes the headers, from whose arrival a caller counts {@code send_time_millis}. */
  private final long startNanos = System.nanoTime();

  private final AtomicInteger flushRequestCount = new AtomicInteger();

  // Guarded by this, as is each use of the call.
  private final Queue<Outcome> unsentOutcomes = new ArrayDeque<>();
  private long pendingCount;
  private boolean hasUndismissedFailure;
  private boolean isSendScheduled;
  private boolean isReading;
  private boolean isClosed;

  /** Set once no further mutation is accepted. The call closes after the last outcome. */
  private @Nullable Status finalStatus;

  WriteCall(
      ServerCall<?, WriteResponse> call,
      Metadata requestHeaders,
      RowshardClient client,
      MemoryBudget budget,
      Executor executor) {
    this.call = call;
    waitsForQuota = !Boolean.parseBoolean(requestHeaders.get(REFUSE_THROTTLED_HEADER));
    allowsUnkeyed = Boolean.parseBoolean(requestHeaders.get(UNKEYED_HEADER));
    this.client = client;
    this.budget = budget;
    writer = client.createWriter();
    this.executor = executor;
    Metadata headers = new Metadata();
    headers.put(RELEASE_HEADER, Release.VERSION);
    call.sendHeaders(headers);
    advanceCall();
  }

  @Override
  public void onMessage(Request<WriteRequest> request) {
    int unassignedBytes = request.reservedBytes();
    try {
      if (!request.status().isOk()) {
        throw request.status().asRuntimeException();
      }
      WriteRequest message = request.message();
      Mutations.checkFieldsKnown(message);
      KeyDeadlines deadlines = new KeyDeadlines(client, message, startNanos);
      for (Mutation mutation : message.getMutationsList()) {
        if (!tryAddPending()) {
          break;
        }
        // A stalled mutation retains only its own copy in the client, not its whole request.
        int shareBytes =
            Math.min(unassignedBytes, mutation.getSerializedSize() + PENDING_OVERHEAD_BYTES);
        writeMutation(mutation, deadlines, shareBytes, request.releaser());
        unassignedBytes -= shareBytes;
      }
      if (message.getFlush()) {
        flushWriter();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      abortCall(Errors.toStatus(e));
    } finally {
      request.releaser().accept(unassignedBytes);
    }
    synchronized (this) {
      isReading = false;
      advanceCall();
    }
  }

  private synchronized boolean tryAddPending() {
    if (finalStatus != null || call.isCancelled()) {
      return false;
    }
    pendingCount++;
    return true;
  }

  private void writeMutation(
      Mutation mutation, KeyDeadlines deadlines, int shareBytes, IntConsumer releaser) {
    long id = mutation.getId();
    CompletableFuture<WriteResult> future;
    try {
      var converted = Mutations.convertMutation(mutation, allowsUnkeyed);
      OptionalLong deadlineNanos = deadlines.computeDeadlineNanos(mutation);
      // A blocked call holds its request's memory, and a quota can block it for hours.
      if ((!waitsForQuota || budget.isUnderPressure())
          && client.isThrottled(converted.getTable())) {
        releaser.accept(shareBytes);
        addOutcome(Mutations.createThrottledOutcome(mutation));
        return;
      }
      future = writer.writeWithDeadline(converted, deadlineNanos, waitsForQuota);
    } catch (IllegalArgumentException | RowshardException e) {
      ErrorCode code =
          e instanceof RowshardException known ? known.getCode() : ErrorCode.INVALID_ARGUMENT;
      releaser.accept(shareBytes);
      addOutcome(Mutations.createFailure(id, WriteStatus.NOT_APPLIED, code, e));
      return;
    }
    var unused =
        future.whenComplete(
            (result, failure) -> {
              releaser.accept(shareBytes);
              handleCompletion(id, result, failure);
            });
  }

  private void handleCompletion(long id, WriteResult result, @Nullable Throwable failure) {
    try {
      if (failure == null) {
        addOutcome(Mutations.createSuccess(id, result));
      } else if (failure instanceof WriteException known) {
        addOutcome(Mutations.createFailure(id, known.getStatus(), known.getCode(), known));
      } else {
        abortCall(Errors.toStatus(failure));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      abortCall(Errors.toStatus(e));
    }
  }

  /** The outcomes that arrive while the executor starts the task share one response. */
  private synchronized void addOutcome(Outcome outcome) {
    pendingCount--;
    hasUndismissedFailure |= outcome.getStatus() != Outcome.Status.SAVED;
    unsentOutcomes.add(outcome);
    if (!isSendScheduled) {
      executor.execute(this::sendOutcomes);
      isSendScheduled = true;
    }
  }

  private void sendOutcomes() {
    boolean mustDismiss;
    synchronized (this) {
      isSendScheduled = false;
      mustDismiss = hasUndismissedFailure;
      hasUndismissedFailure = false;
      advanceCall();
    }
    if (mustDismiss) {
      flushWriter();
    }
  }

  /** Sends the buffered mutations, and releases the failures, which the outcomes have reported. */
  private void flushWriter() {
    // During a stall, flushes would accumulate in the client, so they are combined.
    if (flushRequestCount.getAndIncrement() == 0) {
      startFlush();
    }
  }

  private void startFlush() {
    int requestCount = flushRequestCount.get();
    var unused =
        writer
            .flushAsync()
            .whenComplete(
                (nothing, failure) -> {
                  if (failure instanceof FlushException report) {
                    writer.dismissFailures(report);
                  }
                  if (flushRequestCount.addAndGet(-requestCount) > 0) {
                    executor.execute(this::startFlush);
                  }
                });
  }

  /** Sends the outcomes, and then closes the call or reads its next request if either is due. */
  private synchronized void advanceCall() {
    if (isClosed) {
      unsentOutcomes.clear();
      return;
    }
    try {
      while (!unsentOutcomes.isEmpty()) {
        call.sendMessage(pollResponse());
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      abortCall(Errors.toStatus(e));
      return;
    }
    if (finalStatus == null && !isReading && call.isReady()) {
      isReading = true;
      call.request(1);
    } else if (finalStatus != null && pendingCount == 0) {
      abortCall(finalStatus);
    }
  }

  private WriteResponse pollResponse() {
    WriteResponse.Builder response = WriteResponse.newBuilder();
    int sizeBytes = 0;
    while (sizeBytes < TARGET_RESPONSE_BYTES && !unsentOutcomes.isEmpty()) {
      Outcome outcome = unsentOutcomes.remove();
      response.addOutcomes(outcome);
      sizeBytes += outcome.getSerializedSize();
    }
    return response.build();
  }

  /** Accepts no further mutation, and closes the call once the accepted ones have outcomes. */
  synchronized void finishCall(Status status) {
    if (finalStatus == null) {
      finalStatus = status;
    }
    advanceCall();
  }

  private synchronized void abortCall(Status status) {
    finalStatus = status;
    if (!isClosed) {
      isClosed = true;
      call.close(status, new Metadata());
    }
  }

  @Override
  public void onReady() {
    advanceCall();
  }

  @Override
  public void onHalfClose() {
    flushWriter();
    finishCall(Status.OK);
  }

  @Override
  public void onCancel() {
    abortCall(Status.CANCELLED);
  }
}
