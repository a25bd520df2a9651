package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Completes a {@link FlushFuture} after the writes' outcomes and the failure listener's calls. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to the result.
final class AsyncFlush {
  private final Flush flush;
  private final FailureLog failureLog;
  private final FlushFuture<Void> result;

  // Created in advance, so that no stage is lost while the heap is full.
  private final Consumer<CompletableFuture<Void>> listenerStage = this::awaitListener;
  private final Consumer<AsyncFlush> reportStage = AsyncFlush::deliverReport;
  private final Consumer<Completion<?>> dispatchStage;

  private @Nullable FlushException report;

  AsyncFlush(Flush flush, FailureLog failureLog, CallbackDispatcher dispatcher) {
    this.flush = flush;
    this.failureLog = failureLog;
    result = new FlushFuture<>(flush, dispatcher);
    dispatchStage = dispatcher::dispatchFromAnyThread;
  }

  CompletableFuture<Void> reportAfter(CompletableFuture<Void> outcomes) {
    outcomes.whenComplete(
        (unused, failure) -> AllocationRetrier.runWithRetries(listenerStage, outcomes));
    return result;
  }

  private void awaitListener(CompletableFuture<Void> outcomes) {
    try {
      outcomes.join();
    } catch (CompletionException e) {
      flush.cancel();
      result.completeExceptionally(e.getCause());
      return;
    }
    report = flush.prepareReport();
    CompletableFuture<Void> notified = failureLog.whenListenerNotified(flush);
    if (notified.isDone()) {
      deliverReport();
      return;
    }
    // Other flushes also depend on notified, so its dependents must not run users' callbacks.
    Completion<Void> reportTrigger = new Completion<>(/* isBarrier= */ true);
    reportTrigger.thenRun(() -> AllocationRetrier.runWithRetries(reportStage, this));
    notified.thenRun(() -> AllocationRetrier.runWithRetries(dispatchStage, reportTrigger));
  }

  private void deliverReport() {
    if (flush.kind != Flush.Kind.ASYNCHRONOUS) {
      flush.acknowledgeReport();
    }
    result.deliverReport(report);
  }
}
