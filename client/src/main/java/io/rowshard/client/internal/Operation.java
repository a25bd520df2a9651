package io.rowshard.client.internal;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One read or administrative step, attempted until it succeeds, fails permanently or times out. */
public final class Operation<T> {
  private final ClientContext context;
  private final Locator locator;
  private final Supplier<String> description;
  private final long deadlineNanos;
  private final Consumer<Operation<T>> attempt;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final long startNanos;
  private EventLoop.@Nullable Timer timer;

  /** Raised by each attempt, so that the continuations of earlier ones are ignored. */
  private int attemptCount;

  private int timeoutCount;
  private @Nullable String lastFailure;

  /** Tells whether the current attempt's range has moved, if it is addressed to one. */
  private @Nullable BooleanSupplier hasMoved;

  private @Nullable Address owner;

  /** While the attempt is suspended: removes it from the queue in which it waits. */
  private @Nullable Runnable dequeue;

  /** Creates an operation; each run of {@code attempt} must end in a call of this object. */
  Operation(
      ClientContext context,
      Locator locator,
      Supplier<String> description,
      long deadlineNanos,
      Consumer<Operation<T>> attempt) {
    this.context = context;
    this.locator = locator;
    this.description = description;
    this.deadlineNanos = deadlineNanos;
    this.attempt = attempt;
    startNanos = context.getNowNanos();
  }

  /** Returns the code of a failure that retries cannot resolve, otherwise null. */
  public static @Nullable ErrorCode getPermanentCode(IOException failure) {
    return switch (RpcException.getCode(failure)) {
      case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
      case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
      case NOT_FOUND -> ErrorCode.TABLE_NOT_FOUND;
      case ALREADY_EXISTS -> ErrorCode.TABLE_EXISTS;
      case DISK_FULL -> ErrorCode.RESOURCE_EXHAUSTED;
      default -> null;
    };
  }

  public CompletableFuture<T> getResult() {
    return result;
  }

  public long getRequestTimeoutNanos() {
    return context.getRequestTimeoutNanos(timeoutCount);
  }

  public void startAttempt() {
    attemptCount++;
    hasMoved = null;
    owner = null;
    setTimer(context.tuning().lateNanos(), this::handleLateAttempt);
    attempt.accept(this);
  }

  /** Notes where this attempt goes, so that it is repeated as soon as its range moves. */
  public void setTarget(@Nullable Address owner, BooleanSupplier hasMoved) {
    this.owner = owner;
    this.hasMoved = hasMoved;
  }

  /** Stops the attempt's clock while it waits in a queue. {@code dequeue} runs if it ends there. */
  public void suspendAttempt(Runnable dequeue) {
    setTimer(Long.MAX_VALUE, this::expire);
    this.dequeue = dequeue;
  }

  public void resumeAttempt() {
    setTimer(context.tuning().lateNanos(), this::handleLateAttempt);
  }

  public void handleMapChange() {
    if (hasMoved != null && !result.isDone() && hasMoved.getAsBoolean()) {
      startAttempt();
    }
  }

  /** Continues this attempt with the value of {@code future}, or handles its failure. */
  public <R> void await(CompletableFuture<R> future, Consumer<R> continuation) {
    int awaitingAttempt = attemptCount;
    context
        .loop()
        .observe(
            future,
            value -> {
              if (attemptCount == awaitingAttempt && !result.isDone()) {
                continuation.accept(value);
              }
            },
            failure -> {
              if (attemptCount == awaitingAttempt && !result.isDone()) {
                handleFailure(failure);
              }
            });
  }

  /** Continues this attempt once the map, and the routes of {@code table} if given, are fresh. */
  public void refreshMap(@Nullable String table, Runnable continuation) {
    await(locator.refreshMap(table, deadlineNanos), unused -> continuation.run());
  }

  public void complete(@Nullable T value) {
    cancelTimer();
    result.complete(value);
  }

  public void fail(ErrorCode code, String reason) {
    cancelTimer();
    result.completeExceptionally(new RowshardException(code, description.get() + ": " + reason));
  }

  public void handleFailure(IOException failure) {
    ErrorCode permanentCode = getPermanentCode(failure);
    lastFailure = String.valueOf(failure.getMessage());
    if (permanentCode != null) {
      fail(permanentCode, lastFailure);
      return;
    }
    Code code = RpcException.getCode(failure);
    if (code == Code.TIMEOUT) {
      timeoutCount++;
    }
    long stallNanos = context.getNowNanos() - startNanos;
    // A former owner that cannot confirm its ownership holds its reads, and so stays overloaded.
    boolean isBusy = code == Code.OVERLOADED || (code == Code.UNAVAILABLE && owner != null);
    if (hasMoved != null && (!isBusy || stallNanos >= context.getRefusalWatchNanos())) {
      if (owner != null && code != Code.WRONG_OWNER) {
        locator.avoidServer(owner);
      }
      locator.watchMap();
    }
    setTimer(
        Backoff.computeAfterRefusal(context.loop().getRandom(), attemptCount, stallNanos),
        this::startAttempt);
  }

  private void handleLateAttempt() {
    if (owner != null) {
      locator.avoidServer(owner);
      locator.watchMap();
    }
    setTimer(context.tuning().lateNanos() / 4, this::handleLateAttempt);
  }

  /** Runs {@code task} after the delay, unless the deadline comes first. */
  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    long remainingNanos = Math.max(0, deadlineNanos - context.getNowNanos());
    timer =
        delayNanos < remainingNanos
            ? context.loop().schedule(delayNanos, task)
            : context.loop().schedule(remainingNanos, this::expire);
  }

  private void expire() {
    String cause = lastFailure;
    if (cause == null && dequeue != null) {
      cause = "earlier reads of server=" + owner + " have not finished";
    }
    if (cause == null) {
      cause = owner == null ? locator.getLastFailure() : "no reply from server=" + owner;
    }
    fail(
        ErrorCode.TIMEOUT,
        "exceeded %s after attempt_count=%d: %s"
            .formatted(context.describeDeliveryTimeout(), attemptCount, cause));
  }

  /** Also ends a suspension. */
  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (dequeue != null) {
      dequeue.run();
      dequeue = null;
    }
  }
}
