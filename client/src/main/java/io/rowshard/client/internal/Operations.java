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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits work from any thread to the loop until the client closes, and tracks its operations. */
public final class Operations {
  /** Above this count of calls, a server with a long queue gets no further reads. */
  private static final int SOFT_CALL_LIMIT = 1 << 16;

  private static final int HARD_CALL_LIMIT = SOFT_CALL_LIMIT + (1 << 14);

  /** Higher, so that other calls cannot cause the refusal of a flush. */
  private static final int FLUSH_CALL_LIMIT = 2 * SOFT_CALL_LIMIT;

  /** A task from its admission to its outcome. */
  private final class Call<T> implements Runnable {
    final Supplier<CompletableFuture<T>> task;
    final Completion<T> result;

    /** Null if the result completes on the loop. */
    final @Nullable CallbackDispatcher dispatcher;

    final boolean survivesRestart;

    /** The future of the task. Confined to the loop. */
    @Nullable CompletableFuture<T> step;

    Call(
        Supplier<CompletableFuture<T>> task,
        @Nullable CallbackDispatcher dispatcher,
        boolean survivesRestart) {
      this.task = task;
      this.dispatcher = dispatcher;
      this.survivesRestart = survivesRestart;
      result =
          new Completion<>(/* isBarrier= */ survivesRestart) { // Only a flush survives.
            @Override
            public boolean cancel(boolean mayInterrupt) {
              if (dispatcher == null) {
                cancelCall(Call.this);
              }
              return super.cancel(mayInterrupt);
            }
          };
    }

    void cancelStep() {
      if (step != null) {
        step.cancel(false);
      }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback catches everything.
    public void run() {
      if (result.hasOutcome()) {
        return;
      }
      step = task.get();
      step.whenComplete(
          (value, failure) -> {
            try {
              result.setOutcome(
                  value, failure instanceof CompletionException ? failure.getCause() : failure);
              deliverOutcome();
            } catch (Throwable unexpected) {
              context.loop().abort(unexpected);
            }
          });
    }

    void deliverOutcome() {
      if (dispatcher == null) {
        result.deliverOutcome();
      } else {
        dispatcher.dispatch(result);
      }
      removeCall(this);
    }
  }

  private final ClientContext context;

  // Replaced by each restart.
  private Locator locator;
  private Set<Operation<?>> running;
  private SetMultimap<Long, Operation<?>> operationsByRangeId;

  private boolean isStopped;

  // Guarded by this.
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private boolean isClosed;

  Operations(ClientContext context, Cluster cluster) {
    this.context = context;
    attachCluster(cluster);
  }

  private void attachCluster(Cluster cluster) {
    locator = cluster.locator();
    running = new LinkedHashSet<>();
    operationsByRangeId = LinkedHashMultimap.create();
    cluster
        .cache()
        .addRangeListener(
            rangeId ->
                operationsByRangeId.removeAll(rangeId).forEach(Operation::handleRangeChange));
  }

  /**
   * Starts the outstanding flushes again, and fails the other calls. Repeating a read could repeat
   * the allocation that caused the restart.
   */
  void restart(Cluster cluster, Throwable cause) {
    attachCluster(cluster);
    ErrorCode code =
        cause instanceof OutOfMemoryError ? ErrorCode.RESOURCE_EXHAUSTED : ErrorCode.INTERNAL;
    for (Call<?> call : listCalls()) {
      if (call.survivesRestart && !call.result.hasOutcome()) {
        call.run();
      } else {
        call.result.setOutcome(
            null, new RowshardException(code, "the call was abandoned after " + cause, cause));
        call.deliverOutcome();
      }
    }
  }

  /**
   * Runs {@code task} on the loop, and completes the result there like the future that it returns.
   * The result fails at once if the client is closed or overloaded. Cancelling it cancels the
   * task's future. Thread-safe.
   */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    return admitCall(new Call<>(task, null, /* survivesRestart= */ false));
  }

  /**
   * Like {@link #submit(Supplier)}, but no callback of the returned future runs on the loop, and
   * cancelling it has no effect on the task.
   */
  public <T> CompletableFuture<T> submit(
      Supplier<CompletableFuture<T>> task, CallbackDispatcher dispatcher) {
    return admitCall(new Call<>(task, dispatcher, /* survivesRestart= */ false));
  }

  /**
   * Returns the outcome of {@code stage}, which depends on an admitted call, or fails at a restart.
   * The stage itself never completes if the heap is too full to record its failure. Thread-safe.
   */
  public <T> CompletableFuture<T> superviseStage(CompletableFuture<T> stage) {
    Call<T> call = new Call<>(() -> stage, null, /* survivesRestart= */ false);
    synchronized (this) {
      if (isClosed || stage.isDone()) {
        return stage;
      }
      context.loop().execute(call);
      calls.add(call);
    }
    return call.result;
  }

  /** Like {@link #submit(Supplier, CallbackDispatcher)}, but a restart runs {@code task} again. */
  CompletableFuture<Void> submitFlush(
      Supplier<CompletableFuture<Void>> task, CallbackDispatcher dispatcher) {
    return admitCall(new Call<>(task, dispatcher, /* survivesRestart= */ true));
  }

  private synchronized <T> CompletableFuture<T> admitCall(Call<T> call) {
    int callLimit = call.survivesRestart ? FLUSH_CALL_LIMIT : HARD_CALL_LIMIT;
    if (isClosed) {
      call.result.completeExceptionally(createClosedException());
    } else if (calls.size() >= callLimit) {
      call.result.completeExceptionally(
          new RowshardException(
              ErrorCode.BUFFER_FULL, calls.size() + " asynchronous calls are outstanding"));
    } else {
      context.loop().execute(call);
      calls.add(call);
    }
    return call.result;
  }

  /** Returns whether more calls than the soft limit are outstanding. Thread-safe. */
  public synchronized boolean exceedsSoftLimit() {
    return calls.size() > SOFT_CALL_LIMIT;
  }

  private synchronized void cancelCall(Call<?> call) {
    if (!isClosed) {
      context.loop().execute(call::cancelStep);
    }
  }

  private synchronized void removeCall(Call<?> call) {
    calls.remove(call);
  }

  private synchronized List<Call<?>> listCalls() {
    return List.copyOf(calls);
  }

  /** Admits no more tasks. Thread-safe. */
  synchronized void close() {
    isClosed = true;
  }

  /** Returns the deadline of a call that starts now. Thread-safe. */
  public long computeDeadlineNanos() {
    return context.getNowNanos() + context.deliveryTimeoutNanos();
  }

  /** Starts an operation, which ends if the returned future is cancelled on the loop. */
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
    var unused =
        result.whenComplete(
            (value, failure) -> {
              if (result.isCancelled()) {
                running.remove(operation); // A cancelled stage skips its own action.
                operation.fail(ErrorCode.INTERRUPTED, "the caller has abandoned it");
              }
            });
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
