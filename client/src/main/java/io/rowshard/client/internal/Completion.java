package io.rowshard.client.internal;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A future that users see. {@link CallbackDispatcher} completes it, off the event loop. */
public class Completion<T> extends CompletableFuture<T> {
  /** Guarded by the dispatcher's lock once its batch is published. */
  @Nullable Completion<?> nextCompletion;

  private @Nullable T value;
  private @Nullable Throwable failure;

  final void setOutcome(@Nullable T value, @Nullable Throwable failure) {
    this.value = value;
    this.failure = failure;
  }

  /** Completes the future, and so runs its callbacks on this thread. */
  final void deliverOutcome() {
    complete(this, value, failure);
  }

  static <T> void complete(
      CompletableFuture<T> future, @Nullable T value, @Nullable Throwable failure) {
    if (failure == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(failure);
    }
  }
}
