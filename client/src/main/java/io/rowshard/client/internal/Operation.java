package io.rowshard.client.internal;

import com.google.common.collect.SetMultimap;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One read or administrative step, attempted until it succeeds, fails permanently or times out. */
public final class Operation<T> {
  private final ClientContext context;
  private final Locator locator;
  private final Supplier<String> description;
  private final Consumer<Operation<T>> attempt;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final long startNanos;
  private final RetrySchedule retries;
  private final SetMultimap<Long, Operation<?>> operationsByRangeId;
  private EventLoop.@Nullable Timer timer;

  private long deadlineNanos;
  private int attemptCount;

  /** Raised when an attempt ends, so that its continuations are ignored. */
  private int generation;

  private @Nullable String lastFailure;

  /** The last {@code UNAVAILABLE} reply, which a later attempt at a dead server must not hide. */
  private @Nullable String lastUnavailableReason;

  /** The range of the current attempt, if it is addressed to one. */
  private @Nullable Long rangeId;

  private @Nullable Runnable attemptEndListener;
  private Supplier<String> waitReason;

  /** Creates an operation; each run of {@code attempt} must end in a call of this object. */
  Operation(
      ClientContext context,
      Locator locator,
      SetMultimap<Long, Operation<?>> operationsByRangeId,
      Supplier<String> description,
      long deadlineNanos,
      Consumer<Operation<T>> attempt) {
    this.context = context;
    this.locator = locator;
    this.operationsByRangeId = operationsByRangeId;
    this.description = description;
    this.deadlineNanos = deadlineNanos;
    this.attempt = attempt;
    startNanos = context.getNowNanos();
    retries = new RetrySchedule(context);
    waitReason = locator::getLastFailure;
  }

  public CompletableFuture<T> getResult() {
    return result;
  }

  public long getRequestTimeoutNanos() {
    return retries.getRequestTimeoutNanos();
  }

  /** See {@link RetrySchedule#isOwnerSuspect}. */
  public boolean isOwnerSuspect() {
    return retries.isOwnerSuspect();
  }

  public long getRemainingNanos() {
    return Math.max(0, deadlineNanos - context.getNowNanos());
  }

  /** Restarts the timeout from the next attempt on, because the cluster reports progress. */
  public void extendDeadline() {
    deadlineNanos = context.getNowNanos() + context.deliveryTimeoutNanos();
  }

  public void startAttempt() {
    attemptCount++;
    forgetRange();
    scheduleAttempt(Long.MAX_VALUE);
    attempt.accept(this);
  }

  /** Notes the range of this attempt, which is repeated as soon as that range changes. */
  public void setRange(long rangeId) {
    this.rangeId = rangeId;
    operationsByRangeId.put(rangeId, this);
  }

  /**
   * Notes that the attempt waits for a server, and runs {@code attemptEndListener} when it ends.
   */
  public void setQueue(Runnable attemptEndListener, Supplier<String> waitReason) {
    this.attemptEndListener = attemptEndListener;
    this.waitReason = waitReason;
  }

  void handleRangeChange() {
    scheduleAttempt(context.getNowNanos());
  }

  /** Continues this attempt with the value of {@code future}, or handles its failure. */
  public <R> void await(CompletableFuture<R> future, Consumer<R> continuation) {
    await(future, continuation, this::handleFailure);
  }

  /** Passes the outcome of {@code future} to a handler, unless this attempt has ended by then. */
  public <R> void await(
      CompletableFuture<R> future, Consumer<R> continuation, Consumer<IOException> failureHandler) {
    int awaitingGeneration = generation;
    context
        .loop()
        .observe(
            future,
            value -> {
              if (generation == awaitingGeneration) {
                continuation.accept(value);
              }
            },
            failure -> {
              if (generation == awaitingGeneration) {
                failureHandler.accept(failure);
              }
            });
  }

  /** Continues this attempt once the map, and the routes of {@code table} if given, are fresh. */
  public void refreshMap(@Nullable String table, Runnable continuation) {
    await(locator.refreshMap(table, deadlineNanos), unused -> continuation.run());
  }

  /** Continues this attempt once the map has every table change that has returned. */
  public void refreshTables(Runnable continuation) {
    await(locator.refreshTables(deadlineNanos), unused -> continuation.run());
  }

  public void complete(@Nullable T value) {
    stopAttempts();
    result.complete(value);
  }

  public void fail(ErrorCode code, String reason) {
    fail(new RowshardException(code, description.get() + ": " + reason));
  }

  public void fail(RowshardException failure) {
    stopAttempts();
    result.completeExceptionally(failure);
  }

  public void handleFailure(IOException failure) {
    ErrorCode permanentCode =
        locator.isClusterIncompatible(failure)
            ? ErrorCode.INCOMPATIBLE_CLUSTER
            : RetrySchedule.getPermanentCode(failure);
    lastFailure = String.valueOf(failure.getMessage());
    if (permanentCode != null) {
      fail(permanentCode, lastFailure);
      return;
    }
    Code code = RpcException.getCode(failure);
    if (code == Code.UNAVAILABLE && rangeId == null) {
      lastUnavailableReason = lastFailure;
    }
    scheduleAttempt(retries.recordFailure(failure, startNanos));
    if (rangeId != null && (code == Code.TIMEOUT || retries.isOwnerSuspect())) {
      locator.watchEviction(startNanos);
    }
  }

  /** Ends an attempt that has not failed, but must be repeated. A timeout names {@code reason}. */
  public void pollAgain(long delayNanos, String reason) {
    lastFailure = reason;
    lastUnavailableReason = reason;
    scheduleAttempt(context.getNowNanos() + delayNanos);
  }

  /** Ends an attempt whose route is obsolete. Only a change of its range starts the next one. */
  public void awaitRangeChange(IOException failure) {
    lastFailure = String.valueOf(failure.getMessage());
    scheduleAttempt(Long.MAX_VALUE);
    locator.watchMap(startNanos);
  }

  /**
   * Ends the current attempt and starts the next at {@code retryNanos}, unless the deadline comes
   * first.
   */
  private void scheduleAttempt(long retryNanos) {
    endAttempt();
    long delayNanos = Math.max(0, Math.min(retryNanos, deadlineNanos) - context.getNowNanos());
    timer =
        context
            .loop()
            .schedule(delayNanos, retryNanos < deadlineNanos ? this::startAttempt : this::expire);
  }

  private void expire() {
    String cause = lastFailure == null ? waitReason.get() : lastFailure;
    if (lastFailure != null && attemptEndListener != null) {
      cause += "; then " + waitReason.get();
    }
    if (lastUnavailableReason != null && !cause.contains(lastUnavailableReason)) {
      cause += "; earlier: " + lastUnavailableReason;
    }
    fail(
        ErrorCode.TIMEOUT,
        "exceeded %s after attempt_count=%d: %s"
            .formatted(context.describeDeliveryTimeout(), attemptCount, cause));
  }

  private void stopAttempts() {
    endAttempt();
    forgetRange();
  }

  private void forgetRange() {
    if (rangeId != null) {
      operationsByRangeId.remove(rangeId, this);
      rangeId = null;
    }
  }

  private void endAttempt() {
    generation++;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (attemptEndListener != null) {
      attemptEndListener.run();
      attemptEndListener = null;
    }
  }
}
