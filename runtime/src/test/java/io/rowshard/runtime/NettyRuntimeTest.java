package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.runtime.EventLoop.Pool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class NettyRuntimeTest {
  private final BlockingQueue<Throwable> aborts = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime = NettyRuntime.create("test", aborts::add);
  private final EventLoop loop = runtime.getEventLoop();

  @AfterEach
  void closeRuntime() {
    runtime.close();
    assertThat(aborts).isEmpty();
  }

  @Test
  void closeRunsEarlierTasksInOrderAndRejectsLaterCalls() {
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 10_000).forEach(index -> loop.execute(() -> order.add(index)));
    runtime.close();
    assertThat(order).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    assertThatThrownBy(() -> runtime.call(() -> 1)).hasMessage("the runtime is closed");
  }

  @Test
  void exceptionsOfTasksAndTimersAbort() throws Exception {
    loop.execute(() -> loop.schedule(1, () -> Integer.parseInt("timer")));
    assertThat(aborts.take()).hasMessageContaining("timer");
    loop.execute(() -> Integer.parseInt("task"));
    assertThat(aborts.take()).hasMessageContaining("task");
  }

  @Test
  void timerCancelledByAnotherDueTimerDoesNotRun() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    List<EventLoop.Timer> timers = new ArrayList<>();
    loop.execute(
        () -> {
          loop.schedule(0, () -> timers.get(0).cancel());
          timers.add(loop.schedule(1, () -> events.add("cancelled")));
          loop.schedule(1_000_000, () -> events.add("last"));
        });
    assertThat(events.take()).isEqualTo("last");
  }

  @Test
  void timersThatShareASlotRunInOrderAndNeverEarly() throws Exception {
    long delayNanos = TimerSlots.MIN_DELAY_NANOS;
    BlockingQueue<Integer> indexes = new LinkedBlockingQueue<>();
    List<EventLoop.Timer> timers = new ArrayList<>();
    loop.execute(
        () -> {
          loop.schedule(delayNanos, () -> indexes.add(-1)).cancel();
          for (int i = 0; i < 100; i++) {
            int index = i;
            long dueNanos = loop.getMonotonicNanos() + delayNanos;
            Runnable task =
                () -> {
                  assertThat(loop.getMonotonicNanos()).isGreaterThanOrEqualTo(dueNanos);
                  timers.get(index).cancel();
                  timers.get(index + 1).cancel();
                  indexes.add(index);
                };
            timers.add(loop.schedule(delayNanos, task));
          }
        });
    for (int expected = 0; expected < 100; expected += 2) {
      assertThat(indexes.take()).isEqualTo(expected);
    }
  }

  @Test
  void deferrableTaskWakesALoopWhoseNextTimerIsTooLate() throws Exception {
    runtime.call(() -> loop.schedule(Long.MAX_VALUE, () -> {}));
    for (int i = 0; i < 1_000; i++) {
      CountDownLatch finished = new CountDownLatch(1);
      loop.executeWithin(1_000_000, finished::countDown);
      assertThat(finished.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void sequentialTasksReuseOneThreadAndCompleteOnTheLoop() throws Exception {
    Set<Thread> threads = new HashSet<>();
    for (int i = 0; i < 1_000; i++) {
      CompletableFuture<Boolean> completedOnLoop =
          runtime.call(
              () ->
                  loop.submit(Pool.LOG, () -> threads.add(Thread.currentThread()))
                      .thenApply(unused -> runtime.isInEventLoop()));
      assertThat(completedOnLoop.get()).isTrue();
    }
    assertThat(threads).hasSize(1);
  }

  @Test
  void saturatedPoolDoesNotDelayAnotherPool() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    List<CompletableFuture<Integer>> blocked = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      blocked.add(
          runtime.call(
              () ->
                  loop.submit(
                      Pool.COMPACTION,
                      () -> {
                        release.await();
                        return 1;
                      })));
    }
    assertThat(runtime.call(() -> loop.submit(Pool.LOG, () -> "done")).get()).isEqualTo("done");
    release.countDown();
    assertThat(blocked.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(50);
  }

  @Test
  void callRethrowsTheTaskException() {
    IOException failure = new IOException("expected");
    assertThatThrownBy(
            () ->
                runtime.call(
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);
  }
}
