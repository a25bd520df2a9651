package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The future of an asynchronous flush, or a stage derived from it. A cancellation, timeout or
 * interrupt leaves the failures to the next flush, so that a caller may simply flush again.
 */
final class FlushFuture<T> extends CompletableFuture<T> {
  private final Flush flush;
  private final CallbackDispatcher dispatcher;

  FlushFuture(Flush flush, CallbackDispatcher dispatcher) {
    this.flush = flush;
    this.dispatcher = dispatcher;
  }

  /** Completes this future with the result of the flush. */
  void deliverReport(@Nullable FlushException report) {
    if (report == null) {
      super.complete(null);
    } else {
      super.completeExceptionally(report);
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new FlushFuture<>(flush, dispatcher);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    abandonIfPending();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean complete(@Nullable T value) {
    abandonIfPending();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(@Nullable Throwable failure) {
    abandonIfPending();
    return super.completeExceptionally(failure);
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkCanWait();
    try {
      return super.get();
    } catch (InterruptedException e) {
      abandonFlush();
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      abandonFlush();
      throw e;
    }
  }

  @Override
  public T join() {
    checkCanWait();
    return super.join();
  }

  /** Throws where a blocking flush would. */
  private void checkCanWait() {
    if (!isDone()) {
      try {
        dispatcher.checkCanAwaitCompletion();
      } catch (RowshardException e) {
        abandonFlush();
        throw e;
      }
    }
  }

  /** Precedes the completion, so that a flush in a dependent stage finds the failures. */
  private void abandonIfPending() {
    if (!isDone()) {
      abandonFlush();
    }
  }

  private void abandonFlush() {
    flush.getStore().abandonFlush(flush, /* needsReport= */ true);
  }
}
