package io.rowshard.client.internal.read;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CancelReadRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names one get or scan page in all its requests, so that its server can free the snapshot of a
 * large row as soon as the client abandons it. Confined to the event loop.
 */
final class ReadHandle {
  private final ClientContext context;
  private final long operationId;

  /** The channel of the latest request. An earlier owner has freed its snapshots with the range. */
  private @Nullable RpcChannel channel;

  private @Nullable CompletableFuture<?> step;

  ReadHandle(ClientContext context) {
    this.context = context;
    operationId = context.loop().getRandom().nextLong();
  }

  long getOperationId() {
    return operationId;
  }

  void setChannel(RpcChannel channel) {
    this.channel = channel;
  }

  /** Notes and returns the operation that the read now waits for. */
  <T> CompletableFuture<T> trackStep(CompletableFuture<T> step) {
    this.step = step;
    return step;
  }

  /** Returns {@code read}. If that fails or is cancelled, it also ends here and on its server. */
  <T> CompletableFuture<T> cancelOnFailure(CompletableFuture<T> read) {
    var unused =
        read.whenComplete(
            (value, failure) -> {
              if (failure != null) {
                if (step != null) {
                  step.cancel(false);
                }
                sendCancellation();
              }
            });
    return read;
  }

  /** Opens no connection and is not retried, because the server also ends idle reads. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendCancellation() {
    if (channel != null && channel.isOpen()) {
      channel.call(
          Methods.CANCEL_READ,
          CancelReadRequest.newBuilder().setOperationId(operationId).build(),
          context.deliveryTimeoutNanos());
    }
  }
}
