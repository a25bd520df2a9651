package io.rowshard.gateway;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.rowshard.gateway.RequestMarshaller.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call with one request, whose responses are produced only as fast as the caller reads them. gRPC
 * calls its methods one at a time.
 */
final class ReadCall<Q, R> extends ServerCall.Listener<Request<Q>> {
  private final ServerCall<?, R> call;
  private final Function<Q, Responses<R>> reader;
  private @Nullable Responses<R> responses;
  private boolean isClosed;

  /** Creates a call whose {@code reader}, and the iterator that it returns, may block. */
  ReadCall(ServerCall<?, R> call, Function<Q, Responses<R>> reader) {
    this.call = call;
    this.reader = reader;
    call.request(1);
  }

  @Override
  public void onMessage(Request<Q> request) {
    // A read's request is small, and a slow read must not retain memory that writes wait for.
    request.releaser().accept(request.reservedBytes());
    if (!request.status().isOk()) {
      closeCall(request.status());
      return;
    }
    try {
      responses = reader.apply(request.message());
      call.sendHeaders(new Metadata());
    } catch (RuntimeException | OutOfMemoryError e) {
      closeCall(Errors.toStatus(e));
    }
    onReady();
  }

  @Override
  public void onReady() {
    try {
      while (responses != null && !isClosed && call.isReady() && !call.isCancelled()) {
        if (responses.iterator().hasNext()) {
          call.sendMessage(responses.iterator().next());
        }
        if (!responses.iterator().hasNext()) {
          closeCall(Status.OK);
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      closeCall(Errors.toStatus(e));
    }
  }

  @Override
  public void onHalfClose() {
    if (responses == null) {
      closeCall(Status.INVALID_ARGUMENT.withDescription("the call has no request"));
    }
  }

  @Override
  public void onCancel() {
    closeCall(Status.CANCELLED);
  }

  private void closeCall(Status status) {
    if (!isClosed) {
      isClosed = true;
      if (responses != null) {
        responses.closer().run();
      }
      call.close(status, new Metadata());
    }
  }
}
