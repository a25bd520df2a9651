package io.rowshard.client.internal;

import io.rowshard.runtime.FutureWaits;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A future that users see. {@link CallbackDispatcher} completes it, off the event loop.
 *
 * <p>A callback that waits for this future completes it itself, because all other callback threads
 * may be blocked.
 */
public class Completion<T> extends CompletableFuture<T> {
  /** Guarded by the dispatcher's lock once its batch is published. */
  @Nullable Completion<?> nextCompletion;

  private @Nullable T value;
  private @Nullable Throwable failure;

  private boolean hasOutcome;

  /** Whether this future must not become done before those dispatched earlier, as for a flush. */
  private final boolean isBarrier;

  /** Whether a callback created this future, and so may wait for it through any other. */
  final boolean isNested;

  /** Written on the loop. It publishes the outcome to waiting callbacks. */
  private volatile boolean isDispatched;

  /** Created by the first callback that waits for this future. */
  private volatile @Nullable CompletableFuture<Void> dispatchSignal;

  protected Completion() {
    this(/* isBarrier= */ false);
  }

  Completion(boolean isBarrier) {
    this.isBarrier = isBarrier;
    isNested = !isBarrier && CallbackDispatcher.isCallbackThread();
  }

  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
    return canDeliverOnCurrentThread()
        ? new DerivedStage<>(new WeakReference<>(this))
        : new CompletableFuture<>();
  }

  @Override
  public final T join() {
    deliverForJoin(this);
    FutureWaits.prepareJoin(this);
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    deliverForGet(this);
    FutureWaits.prepareGet(this);
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    // A poll runs no task, and must not leave a dependent behind each time.
    if (timeout > 0) {
      FutureWaits.prepareTimedGet(this, unit.toNanos(timeout));
    }
    return super.get(timeout, unit);
  }

  /**
   * On a callback thread, awaits the outcome and delivers it, unless {@code stage} is done first.
   */
  final void deliverForJoin(CompletableFuture<?> stage) {
    if (canDeliverOnCurrentThread()) {
      whenDispatchedOrDone(stage).join();
      deliverIfDispatched();
    }
  }

  /** Like {@link #deliverForJoin}, but interruptible. */
  final void deliverForGet(CompletableFuture<?> stage)
      throws InterruptedException, ExecutionException {
    if (canDeliverOnCurrentThread()) {
      whenDispatchedOrDone(stage).get();
      deliverIfDispatched();
    }
  }

  private boolean canDeliverOnCurrentThread() {
    return !isBarrier && !isDone() && CallbackDispatcher.isCallbackThread();
  }

  private synchronized CompletableFuture<?> whenDispatchedOrDone(CompletableFuture<?> stage) {
    CompletableFuture<Void> signal = dispatchSignal;
    if (signal == null) {
      signal = new CompletableFuture<>();
      dispatchSignal = signal;
    }
    if (isDispatched) {
      signal.complete(null);
    }
    return anyOf(signal, stage).exceptionally(failure -> failure);
  }

  private void deliverIfDispatched() {
    if (isDispatched) {
      deliverOutcome();
    }
  }

  final boolean isDispatched() {
    return isDispatched;
  }

  /** Wakes the callbacks that wait for this future. Runs no user code. */
  final void markDispatched() {
    isDispatched = true;
    CompletableFuture<Void> signal = dispatchSignal;
    if (signal != null) {
      signal.complete(null);
    }
  }

  /** Decides the outcome, unless an earlier call did. Allocates nothing. */
  public final void setOutcome(@Nullable T value, @Nullable Throwable failure) {
    if (!hasOutcome) {
      this.value = value;
      this.failure = failure;
      hasOutcome = true;
    }
  }

  public final boolean hasOutcome() {
    return hasOutcome;
  }

  public final @Nullable T getDecidedValue() {
    return value;
  }

  public final @Nullable Throwable getDecidedFailure() {
    return failure;
  }

  /** Completes the future, and so runs its callbacks on this thread. */
  final void deliverOutcome() {
    if (failure == null) {
      complete(value);
    } else {
      completeExceptionally(failure);
    }
  }
}
