package io.rowshard.client.internal;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A future that users see. {@link CallbackDispatcher} completes it, off the event loop. */
public class Completion<T> extends CompletableFuture<T> {
  /** Guarded by the dispatcher's lock once its batch is published. */
  @Nullable Completion<?> nextCompletion;

  private @Nullable T value;
  private @Nullable Throwable failure;

  private boolean hasOutcome;

  /** Confined to the loop. */
  boolean isDispatched;

  /** Decides the outcome, unless an earlier call did. Allocates nothing. */
  public final void setOutcome(@Nullable T value, @Nullable Throwable failure) {
    if (!hasOutcome) {
      this.value = value;
      this.failure = failure;
      hasOutcome = true;
    }
  }

  public final boolean hasOutcome() {
    return hasOutcome;
  }

  public final @Nullable Throwable getDecidedFailure() {
    return failure;
  }

  /** Completes the future, and so runs its callbacks on this thread. */
  final void deliverOutcome() {
    if (failure == null) {
      complete(value);
    } else {
      completeExceptionally(failure);
    }
  }
}
