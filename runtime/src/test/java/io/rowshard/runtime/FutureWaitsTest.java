package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FutureWaitsTest {
  private final ForkJoinPool pool = new ForkJoinPool(1);
  private final CompletableFuture<String> future = new CompletableFuture<>();

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  @Test
  void waitInAPoolEndsAtItsTimeoutOrAnInterrupt() {
    runInPool(
        () -> {
          assertThatThrownBy(() -> FutureWaits.get(future, MILLISECONDS.toNanos(1)))
              .isInstanceOf(TimeoutException.class);
          Thread.currentThread().interrupt();
          assertThatThrownBy(() -> FutureWaits.get(future))
              .isInstanceOf(InterruptedException.class);
        });
  }

  @Test
  void joinKeepsAnInterruptAndLetsAnotherWorkerCompleteTheFuture() {
    runInPool(
        () -> {
          pool.execute(() -> future.complete("value"));
          Thread.currentThread().interrupt();

          assertThat(FutureWaits.join(future)).isEqualTo("value");
          assertThat(Thread.interrupted()).isTrue();
        });
  }

  /** On JDK 25, each managed wait of a stopped pool throws at once. */
  @Test
  void interruptedJoinAddsOneDependent() throws InterruptedException {
    BlockingQueue<Thread> workers = new LinkedBlockingQueue<>();
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(
            () -> {
              workers.add(Thread.currentThread());
              pool.shutdownNow();
              Thread.currentThread().interrupt();
              return FutureWaits.join(future);
            },
            pool);
    Thread worker = workers.take();
    while (future.getNumberOfDependents() == 0 || worker.getState() == Thread.State.RUNNABLE) {
      MILLISECONDS.sleep(1);
    }

    assertThat(future.getNumberOfDependents()).isEqualTo(1);
    future.complete("value");
    assertThat(result.join()).isEqualTo("value");
  }

  @Test
  void timedWaitReturnsTheValueOfAFutureWhoseDependentsAreDelayed() {
    CompletableFuture<String> delayed =
        new CompletableFuture<>() {
          @Override
          public CompletableFuture<String> whenComplete(
              BiConsumer<? super String, ? super Throwable> action) {
            complete("value");
            return future;
          }
        };

    runInPool(() -> assertThatCode(() -> FutureWaits.get(delayed, 1)).doesNotThrowAnyException());
  }

  @Test
  void waitInAPoolThrowsTheFailure() {
    Exception failure = new IllegalStateException();
    runInPool(
        () -> {
          pool.execute(() -> future.completeExceptionally(failure));

          assertThatThrownBy(() -> FutureWaits.get(future))
              .isInstanceOf(ExecutionException.class)
              .hasCause(failure);
        });
  }

  private void runInPool(Runnable task) {
    CompletableFuture.runAsync(task, pool).join();
  }
}
