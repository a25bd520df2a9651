package io.rowshard.client.internal;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.Locator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits work from any thread to the loop until the client closes, and tracks its operations. */
public final class Operations {
  private static final int MAX_OUTSTANDING_COUNT = 1 << 16;

  private final ClientContext context;
  private final Locator locator;
  private final Set<Operation<?>> running = new LinkedHashSet<>();
  private final SetMultimap<Long, Operation<?>> operationsByRangeId = LinkedHashMultimap.create();
  private boolean isStopped;

  // Guarded by this.
  private int outstandingCount;
  private boolean isClosed;

  Operations(ClientContext context, Cluster cluster) {
    this.context = context;
    locator = cluster.locator();
    cluster
        .cache()
        .addRangeListener(
            rangeId ->
                operationsByRangeId.removeAll(rangeId).forEach(Operation::handleRangeChange));
  }

  /**
   * Runs {@code task} on the loop, and completes the result there like the future that it returns.
   * The result fails at once if the client is closed or overloaded. Thread-safe.
   */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    return submit(task, result, (value, failure) -> Completion.complete(result, value, failure));
  }

  /** Like {@link #submit(Supplier)}, but no callback of the returned future runs on the loop. */
  public <T> CompletableFuture<T> submit(
      Supplier<CompletableFuture<T>> task, CallbackDispatcher dispatcher) {
    Completion<T> result = new Completion<>();
    return submit(task, result, (value, failure) -> dispatcher.dispatch(result, value, failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to the user's future.
  private synchronized <T> CompletableFuture<T> submit(
      Supplier<CompletableFuture<T>> task,
      CompletableFuture<T> result,
      BiConsumer<T, @Nullable Throwable> completer) {
    if (isClosed) {
      result.completeExceptionally(createClosedException());
    } else if (outstandingCount == MAX_OUTSTANDING_COUNT) {
      result.completeExceptionally(
          new RowshardException(
              ErrorCode.BUFFER_FULL,
              MAX_OUTSTANDING_COUNT + " asynchronous calls are outstanding"));
    } else {
      outstandingCount++;
      context
          .loop()
          .execute(
              () ->
                  task.get()
                      .whenComplete(
                          (value, failure) -> {
                            decrementOutstandingCount();
                            completer.accept(
                                value,
                                failure instanceof CompletionException
                                    ? failure.getCause()
                                    : failure);
                          }));
    }
    return result;
  }

  private synchronized void decrementOutstandingCount() {
    outstandingCount--;
  }

  /** Admits no more tasks, and returns false if that was so already. Thread-safe. */
  public synchronized boolean close() {
    boolean wasOpen = !isClosed;
    isClosed = true;
    return wasOpen;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Returns the deadline of a call that starts now. Thread-safe. */
  public long computeDeadlineNanos() {
    return context.getNowNanos() + context.deliveryTimeoutNanos();
  }

  public <T> CompletableFuture<T> start(
      Supplier<String> description, long deadlineNanos, Consumer<Operation<T>> attempt) {
    if (isStopped) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    Operation<T> operation =
        new Operation<>(context, locator, operationsByRangeId, description, deadlineNanos, attempt);
    running.add(operation);
    CompletableFuture<T> result =
        operation.getResult().whenComplete((value, failure) -> running.remove(operation));
    operation.startAttempt();
    return result;
  }

  void stop() {
    isStopped = true;
    for (Operation<?> operation : List.copyOf(running)) {
      operation.fail(ErrorCode.CLIENT_CLOSED, "the client was closed");
    }
  }

  private static RowshardException createClosedException() {
    return new RowshardException(ErrorCode.CLIENT_CLOSED, "the client is closed");
  }
}
