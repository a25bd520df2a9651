package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of an asynchronous flush. After a cancellation, or a wait that timed out or was
 * interrupted, nobody may ever read it. Its failures then remain for its caller's next flush.
 */
final class FlushFuture extends CompletableFuture<Void> {
  private final FailureLog failureLog;
  private final Object caller;
  private final Supplier<CompletableFuture<Void>> listenerWait;

  // Created in advance, so that no stage of this future is lost while the heap is full.
  private final Consumer<CompletableFuture<Void>> listenerStage = this::awaitListener;
  private final Consumer<FlushFuture> reportStage = FlushFuture::completeWithReport;

  // Guarded by failureLog, so that no other flush runs between taking and restoring a report.
  private boolean isAbandoned;
  private @Nullable FlushException takenReport;

  FlushFuture(FailureLog failureLog, Object caller) {
    this.failureLog = failureLog;
    this.caller = caller;
    listenerWait = failureLog.prepareListenerWait();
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
    listenerWait.get().thenRun(() -> AllocationRetrier.runWithRetries(reportStage, this));
  }

  /** Completes this future with the failures that a flush of its caller must throw, if any. */
  private void completeWithReport() {
    if (!isDone()) {
      FlushException report = takeReport();
      if (report == null) {
        complete(null);
      } else if (!completeExceptionally(report)) {
        abandonReport();
      }
    }
  }

  @Override
  public Void get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      abandonReport();
      throw e;
    }
  }

  @Override
  public Void get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      abandonReport();
      throw e;
    }
  }

  private @Nullable FlushException takeReport() {
    synchronized (failureLog) {
      // An earlier attempt to complete this future may have taken the report already.
      FlushException report = takenReport != null ? takenReport : failureLog.takeReport(caller);
      takenReport = report;
      if (isAbandoned) {
        abandonReport();
      }
      return report;
    }
  }

  private void abandonReport() {
    synchronized (failureLog) {
      isAbandoned = true;
      if (takenReport != null) {
        failureLog.restoreReport(caller, takenReport);
        takenReport = null;
      }
    }
  }
}
