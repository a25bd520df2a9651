package io.rowshard.client.internal;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A stage that a callback has derived from a {@link Completion}. A wait for it delivers the outcome
 * of that source, as a wait for the source does.
 */
final class DerivedStage<T> extends CompletableFuture<T> {
  /** Weak, so that this stage does not retain the value. The client retains a pending source. */
  private final WeakReference<Completion<?>> source;

  DerivedStage(WeakReference<Completion<?>> source) {
    this.source = source;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new DerivedStage<>(source);
  }

  @Override
  public T join() {
    Completion<?> completion = source.get();
    if (completion != null) {
      completion.deliverForJoin(this);
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    Completion<?> completion = source.get();
    if (completion != null) {
      completion.deliverForGet(this);
    }
    return super.get();
  }
}
