package io.rowshard.segment.context;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Operations of 1 MiB that take 1 ms. Durations are virtual. */
final class IoSchedulerTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("holder").startProcess();
  private long iterationNanos = 1;
  private final EventLoop loop = Reflection.newProxy(EventLoop.class, this::invokeInIteration);
  private final IoScheduler scheduler = new IoScheduler(loop);
  private final Map<IoClass, Integer> completedCounts = new EnumMap<>(IoClass.class);

  @Test
  void busyClassesAreServedInOrderAndNoneStarves() {
    List.of(IoClass.values()).forEach(ioClass -> startStreams(ioClass, 4));

    runWithAppends(ofSeconds(30), /* appendDelay= */ ofMillis(80), /* logBytesPerSecond= */ 0);

    assertThat(List.copyOf(completedCounts.values()))
        .hasSize(IoClass.values().length)
        .isSortedAccordingTo((left, right) -> right - left)
        .doesNotHaveDuplicates()
        .allMatch(count -> count >= 8);
  }

  @Test
  void rateFallsWhileAppendsAreDelayedAndRecovers() {
    startStreams(IoClass.REPAIR, 4);
    assertThat(measureMibPerSecond(ofMillis(5), 0)).isGreaterThan(1000);
    assertThat(scheduler.isCongested()).isFalse();

    assertThat(measureMibPerSecond(ofMillis(80), 0)).isBetween(15, 17);
    assertThat(scheduler.isCongested()).isTrue();

    assertThat(measureMibPerSecond(ofMillis(5), 0)).isGreaterThan(1000);
    assertThat(scheduler.isCongested()).isFalse();
  }

  @Test
  void timeOfTheOldestOperationExcludesItsWaitBehindOthers() {
    CompletableFuture<Void> first = new CompletableFuture<>();
    CompletableFuture<Void> second = new CompletableFuture<>();
    for (CompletableFuture<Void> operation : List.of(first, second)) {
      CompletableFuture<Void> unused = scheduler.schedule(IoClass.FLUSH, 1, () -> operation);
    }
    simulation.runFor(ofSeconds(10));
    assertThat(scheduler.getOldestOperationNanos()).isGreaterThan(ofSeconds(9).toNanos());

    first.complete(null);
    simulation.runFor(ofSeconds(1));
    assertThat(scheduler.getOldestOperationNanos()).isBetween(1L, ofSeconds(2).toNanos());

    second.complete(null);
    simulation.runFor(ofSeconds(1));
    assertThat(scheduler.getOldestOperationNanos()).isZero();
  }

  /** This needs real threads, because the simulator's pools are unbounded. */
  @Test
  void hungDiskReadsLeaveThreadsForDecoding() throws Exception {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    try (NettyRuntime runtime = NettyRuntime.create("holder", disk::completeExceptionally)) {
      EventLoop realLoop = runtime.getEventLoop();
      CompletableFuture<Boolean> decoding =
          runtime.call(
              () -> {
                IoScheduler realScheduler = new IoScheduler(realLoop);
                for (int index = 0; index < 100; index++) {
                  CompletableFuture<Void> unused = realScheduler.submitRead(1, disk::join);
                }
                return realLoop.submit(EventLoop.Pool.READ, () -> true);
              });
      try {
        assertThat(decoding).succeedsWithin(ofSeconds(60));
      } finally {
        disk.complete(null);
      }
    }
  }

  @Test
  void flushesKeepUpWithALogThatDelaysItself() {
    startStreams(IoClass.FLUSH, 4);

    assertThat(measureMibPerSecond(ofMillis(80), 60 << 20)).isBetween(60, 80);
  }

  @Test
  void busyEventLoopDoesNotLowerTheRateBelowItsMinimum() {
    iterationNanos = ofMillis(100).toNanos();
    startStreams(IoClass.FLUSH, 32);

    assertThat(measureMibPerSecond(ofMillis(80), 20 << 20)).isBetween(32, 40);
  }

  @Test
  void idleClassGainsNoCredit() {
    startStreams(IoClass.FLUSH, 4);
    measureMibPerSecond(ofMillis(80), 0);
    completedCounts.clear();

    startStreams(IoClass.MERGE, 4);
    runWithAppends(ofSeconds(2), ofMillis(80), 0);

    assertThat(completedCounts.get(IoClass.FLUSH))
        .isGreaterThan(3 * completedCounts.get(IoClass.MERGE));
  }

  /** Runs tasks and timers only at multiples of {@code iterationNanos}, as a busy loop does. */
  private Object invokeInIteration(Object proxy, Method method, Object[] arguments)
      throws Exception {
    return switch (method.getName()) {
      case "execute" -> scheduleInIteration(0, (Runnable) arguments[0]);
      case "schedule" -> scheduleInIteration((long) arguments[0], (Runnable) arguments[1]);
      default -> method.invoke(process, arguments);
    };
  }

  private EventLoop.Timer scheduleInIteration(long delayNanos, Runnable task) {
    long dueNanos = process.getMonotonicNanos() + delayNanos;
    return process.schedule(
        delayNanos + iterationNanos - Math.floorMod(dueNanos, iterationNanos), task);
  }

  /** Returns the rate of all classes in the third second under these conditions. */
  private int measureMibPerSecond(Duration appendDelay, long logBytesPerSecond) {
    runWithAppends(ofSeconds(2), appendDelay, logBytesPerSecond);
    completedCounts.clear();
    runWithAppends(ofSeconds(1), appendDelay, logBytesPerSecond);
    return completedCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  private void runWithAppends(Duration duration, Duration appendDelay, long logBytesPerSecond) {
    for (int i = 0; i < duration.toMillis() / 10; i++) {
      scheduler.recordLogBytes(logBytesPerSecond / 100);
      scheduler.recordAppendDelay(appendDelay.toNanos());
      simulation.runFor(ofMillis(10));
    }
  }

  /** Each stream submits its next operation when the previous one completes. */
  private void startStreams(IoClass ioClass, int streamCount) {
    for (int i = 0; i < streamCount; i++) {
      loop.observe(
          scheduler.schedule(ioClass, 1 << 20, this::startOperation),
          completed -> {
            completedCounts.merge(ioClass, 1, Integer::sum);
            startStreams(ioClass, 1);
          });
    }
  }

  private CompletableFuture<Void> startOperation() {
    CompletableFuture<Void> operation = new CompletableFuture<>();
    loop.schedule(ofMillis(1).toNanos(), () -> operation.complete(null));
    return operation;
  }
}
