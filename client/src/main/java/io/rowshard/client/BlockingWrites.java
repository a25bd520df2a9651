package io.rowshard.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.Flush;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.runtime.FutureWaits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the waits to the writes and flushes of a {@link ClientCore}. Thread-safe. */
final class BlockingWrites {
  private static final long BACKLOG_POLL_NANOS = MILLISECONDS.toNanos(1);

  private final ClientCore core;
  private final FailureLog failureLog;
  private final CallbackDispatcher dispatcher;
  private final long deliveryTimeoutNanos;

  BlockingWrites(ClientCore core, CallbackDispatcher dispatcher, Duration deliveryTimeout) {
    this.core = core;
    this.dispatcher = dispatcher;
    failureLog = core.getFailureLog();
    deliveryTimeoutNanos = deliveryTimeout.toNanos();
  }

  CompletableFuture<WriteResult> write(FailureOwner owner, Mutation mutation, long expiryNanos) {
    return write(owner, mutation, expiryNanos, /* waitsForQuota= */ true);
  }

  CompletableFuture<WriteResult> write(
      FailureOwner owner, Mutation mutation, long expiryNanos, boolean waitsForQuota) {
    if (Thread.currentThread().isInterrupted()) {
      return core.addWrite(owner, mutation, /* mayExceedCapacity= */ false, expiryNanos);
    }
    CompletableFuture<WriteResult> result =
        core.addWrite(owner, mutation, /* mayExceedCapacity= */ true, expiryNanos);
    try {
      CompletableFuture<Void> writable =
          waitsForQuota
              ? core.whenWritable(mutation.getTable())
              : core.whenWritableOrThrottled(mutation.getTable());
      if (!writable.isDone() || dispatcher.isBacklogged()) {
        // A finished write takes no space, so the rows of a slow server do not block its caller.
        awaitCapacity(CompletableFuture.anyOf(writable, result), expiryNanos);
      }
    } catch (OutOfMemoryError e) {
      // The write is buffered. A caller that got this error instead of the future would repeat it.
    }
    return result;
  }

  /** Converts a {@link System#nanoTime} to the time of the loop. */
  long convertDeadline(long deadlineNanos) {
    // The clocks are read in this order so that a pause between them cannot extend the deadline.
    return core.getNowNanos() + (deadlineNanos - System.nanoTime());
  }

  CompletableFuture<WriteResult> tryWrite(FailureOwner owner, Mutation mutation) {
    return core.addWrite(owner, mutation, /* mayExceedCapacity= */ false, PendingWrite.NO_EXPIRY);
  }

  CompletableFuture<Void> flushAsync(FailureOwner owner) {
    return core.flush(owner);
  }

  /** Waits for the writes that a flush of {@code owner} covers, and throws its report. */
  void flush(FailureOwner owner, Flush.Kind kind) {
    dispatcher.checkCanAwaitCompletion();
    Consumer<CompletableFuture<Void>> waiter =
        kind == Flush.Kind.CLOSE ? Blocking::awaitUninterruptibly : Blocking::await;
    Flush flush = failureLog.startFlush(owner, kind);
    FlushException report;
    try {
      waiter.accept(core.flushWithoutReport(owner));
      report = flush.prepareReport();
      waiter.accept(failureLog.whenListenerNotified());
      if (report == null) {
        return;
      }
      report.fillInStackTrace();
    } catch (RuntimeException | Error e) {
      flush.cancel();
      throw e;
    }
    flush.acknowledgeReport();
    throw report;
  }

  /** Throws the failures of the closed client and of all its writers. */
  void throwCloseFailures() {
    List<Flush> flushes = failureLog.startCloseFlushes();
    FlushException report;
    try {
      report =
          combineReports(
              flushes.stream().map(Flush::prepareReport).filter(Objects::nonNull).toList());
      Blocking.awaitUninterruptibly(failureLog.whenListenerNotified());
    } catch (RuntimeException | Error e) {
      for (int i = 0; i < flushes.size(); i++) { // An iterator would allocate.
        flushes.get(i).cancel();
      }
      throw e;
    }
    flushes.forEach(Flush::acknowledgeReport);
    if (report != null) {
      throw report;
    }
  }

  private static @Nullable FlushException combineReports(List<FlushException> reports) {
    return reports.isEmpty()
        ? null
        : new FlushException(
            reports.stream().mapToLong(FlushException::getFailureCount).sum(),
            reports.stream().flatMap(report -> report.getFailures().stream()).toList());
  }

  /** Waits for space in the buffer, and for slow callbacks, whose queue would otherwise grow. */
  private void awaitCapacity(CompletableFuture<?> writable, long expiryNanos) {
    long startNanos = System.nanoTime();
    long nowNanos = core.getNowNanos();
    long timeoutNanos = Math.min(expiryNanos, nowNanos + deliveryTimeoutNanos) - nowNanos;
    try {
      FutureWaits.get(writable.exceptionally(failure -> null), timeoutNanos);
      while (dispatcher.isBacklogged() && System.nanoTime() - startNanos < timeoutNanos) {
        NANOSECONDS.sleep(BACKLOG_POLL_NANOS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // The write is buffered, and its own future reports the outcome.
    }
    core.recordBlockedTime(System.nanoTime() - startNanos);
  }
}
