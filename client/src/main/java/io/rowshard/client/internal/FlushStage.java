package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.FlushReports.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The future of a flush, or a stage derived from it. It records whether the application can have
 * seen the flush's failures.
 *
 * <p>A wait or an exception handler retrieves them. A wait that ends early abandons them, as does a
 * completion from outside: a cancellation, {@code orTimeout} or {@code completeOnTimeout}.
 */
class FlushStage<T> extends CompletableFuture<T> {
  final FlushReports reports;
  final Batch batch;
  private final CallbackDispatcher dispatcher;

  FlushStage(FlushReports reports, CallbackDispatcher dispatcher, Batch batch) {
    this.dispatcher = dispatcher;
    this.reports = reports;
    this.batch = batch;
  }

  /** Completes this future with the result of the flush. */
  final void deliverReport(@Nullable FlushException report) {
    if (report == null) {
      super.complete(null);
    } else {
      super.completeExceptionally(report);
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new FlushStage<>(reports, dispatcher, batch);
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
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return completeFromTimer(new CompletableFuture<T>().orTimeout(timeout, unit));
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(@Nullable T value, long timeout, TimeUnit unit) {
    return completeFromTimer(new CompletableFuture<T>().completeOnTimeout(value, timeout, unit));
  }

  /** The inherited timeouts call {@link #whenComplete}, which would retrieve the failures. */
  @SuppressWarnings("FutureReturnValueIgnored") // The actions only complete futures.
  private CompletableFuture<T> completeFromTimer(CompletableFuture<T> timer) {
    timer.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            complete(value);
          } else {
            completeExceptionally(failure);
          }
        });
    super.whenComplete((value, failure) -> timer.complete(value));
    return this;
  }

  /** Precedes the completion, so that a flush that follows it finds the report. */
  private void abandonIfPending() {
    if (!isDone()) {
      reports.abandonReport(batch);
    }
  }

  /** Throws where a blocking flush would, and then leaves the failures to the next flush. */
  private void checkCanWait() {
    if (!isDone()) {
      try {
        dispatcher.checkCanAwaitCompletion();
      } catch (RowshardException e) {
        reports.abandonReport(batch);
        throw e;
      }
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    reports.markRetrieved(batch);
    checkCanWait();
    try {
      return super.get();
    } catch (InterruptedException e) {
      reports.abandonReport(batch);
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    reports.markRetrieved(batch);
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      reports.abandonReport(batch);
      throw e;
    }
  }

  @Override
  public T join() {
    reports.markRetrieved(batch);
    checkCanWait();
    return super.join();
  }

  @Override
  public T getNow(T valueIfAbsent) {
    if (isDone()) {
      reports.markRetrieved(batch);
    }
    return super.getNow(valueIfAbsent);
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> handler) {
    reports.markRetrieved(batch);
    return super.handle(handler);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> handler) {
    reports.markRetrieved(batch);
    return super.handleAsync(handler);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> handler, Executor executor) {
    reports.markRetrieved(batch);
    return super.handleAsync(handler, executor);
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> handler) {
    reports.markRetrieved(batch);
    return super.whenComplete(handler);
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> handler) {
    reports.markRetrieved(batch);
    return super.whenCompleteAsync(handler);
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(
      BiConsumer<? super T, ? super Throwable> handler, Executor executor) {
    reports.markRetrieved(batch);
    return super.whenCompleteAsync(handler, executor);
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
    reports.markRetrieved(batch);
    return super.exceptionally(handler);
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler) {
    reports.markRetrieved(batch);
    return super.exceptionallyAsync(handler);
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(
      Function<Throwable, ? extends T> handler, Executor executor) {
    reports.markRetrieved(batch);
    return super.exceptionallyAsync(handler, executor);
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> handler) {
    reports.markRetrieved(batch);
    return super.exceptionallyCompose(handler);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> handler) {
    reports.markRetrieved(batch);
    return super.exceptionallyComposeAsync(handler);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> handler, Executor executor) {
    reports.markRetrieved(batch);
    return super.exceptionallyComposeAsync(handler, executor);
  }
}
