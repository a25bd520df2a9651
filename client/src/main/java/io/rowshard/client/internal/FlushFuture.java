package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.internal.FlushReports.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of an asynchronous flush. */
final class FlushFuture extends FlushStage<Void> {
  private final boolean isClose;
  private final Supplier<CompletableFuture<Void>> listenerWait;

  // Created in advance, so that no stage of this future is lost while the heap is full.
  private final Consumer<CompletableFuture<Void>> listenerStage = this::awaitListener;
  private final Consumer<FlushFuture> reportStage = FlushFuture::completeWithReport;
  private final Consumer<Completion<?>> dispatchStage;

  private boolean isReportTaken;
  private @Nullable FlushException takenReport;

  FlushFuture(FailureLog failureLog, CallbackDispatcher dispatcher, Batch batch, boolean isClose) {
    super(failureLog.reports, dispatcher, batch);
    this.isClose = isClose;
    listenerWait = failureLog.prepareListenerWait();
    dispatchStage = dispatcher::dispatchFromAnyThread;
  }

  /** Completes this future after {@code outcomes}, and after the failure listener's calls. */
  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to this future.
  FlushFuture completeAfter(CompletableFuture<Void> outcomes) {
    outcomes.whenComplete(
        (unused, failure) -> AllocationRetrier.runWithRetries(listenerStage, outcomes));
    return this;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to this future.
  private void awaitListener(CompletableFuture<Void> outcomes) {
    try {
      outcomes.join();
    } catch (CompletionException e) {
      completeExceptionally(e.getCause());
      return;
    }
    CompletableFuture<Void> recorded = listenerWait.get();
    if (recorded.isDone()) {
      completeWithReport();
      return;
    }
    // Other flushes also depend on recorded, so its dependents must not run users' callbacks.
    Completion<Void> reportTrigger = new Completion<>(/* isBarrier= */ true);
    reportTrigger.thenRun(() -> AllocationRetrier.runWithRetries(reportStage, this));
    recorded.thenRun(() -> AllocationRetrier.runWithRetries(dispatchStage, reportTrigger));
  }

  /** Completes this future with the failures that a flush of its batch must throw, if any. */
  private void completeWithReport() {
    // An earlier attempt to complete this future may have taken the report already.
    if (!isReportTaken) {
      takenReport = reports.takeReport(batch, isClose);
      isReportTaken = true;
    }
    deliverReport(takenReport);
  }
}
