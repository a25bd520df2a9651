package io.rowshard.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.EventLoop.Pool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("a").startProcess();

  @Test
  void executeKeepsSubmissionOrder() {
    List<Integer> order = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      int value = index;
      process.execute(() -> order.add(value));
      simulation.runFor(Duration.ofNanos(3_000));
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(order).hasSize(100).isSorted();
  }

  @Test
  void workDelaysLaterStepsOfItsOwnLoopOnly() {
    AtomicLong workCount = new AtomicLong();
    Simulation metered = new Simulation(1, workCount::get);
    SimulatedProcess busy = metered.addMachine("busy").startProcess();
    SimulatedProcess idle = metered.addMachine("idle").startProcess();
    long unitsPerSecond = 1_000_000_000 / SimulatedMachine.DEFAULT_NANOS_PER_WORK_UNIT;
    List<String> events = new ArrayList<>();
    Consumer<String> recorder =
        name -> events.add(name + "@" + metered.getNowNanos() / 1_000_000_000);

    busy.observe(
        busy.submit(EventLoop.Pool.READ, () -> workCount.addAndGet(5 * unitsPerSecond)),
        count -> recorder.accept("task"));
    busy.schedule(
        1,
        () -> {
          workCount.addAndGet(2 * unitsPerSecond);
          busy.schedule(1_000_000_000, () -> recorder.accept("later"));
        });
    busy.schedule(2, () -> recorder.accept("delayed"));
    idle.schedule(3, () -> recorder.accept("idle"));
    metered.runFor(Duration.ofSeconds(10));

    assertThat(events).containsExactly("idle@0", "delayed@2", "later@3", "task@5");
    assertThat(busy.getMachine().getLongestStep()).hasSeconds(2);
  }

  @Test
  void backgroundTaskOrderDependsOnlyOnSeed() {
    assertThat(recordCompletionOrder(7))
        .isEqualTo(recordCompletionOrder(7))
        .isNotEqualTo(recordCompletionOrder(8));
  }

  @Test
  void pauseDefersTimersAndKeepsThemCancellable() {
    List<String> fired = new ArrayList<>();
    EventLoop.Timer second = process.schedule(2_000, () -> fired.add("second"));
    process.schedule(
        1_000,
        () -> {
          fired.add("first");
          second.cancel();
        });
    process.pause();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(fired).isEmpty();
    process.resume();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(fired).containsExactly("first");
  }

  @Test
  void killedProcessCompletesNoFuture() {
    CompletableFuture<Integer> future = process.submit(Pool.LOG, () -> 1);
    process.kill();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(future).isNotDone();
  }

  @Test
  void escapedExceptionFailsSimulationWithSeed() {
    process.execute(
        () -> {
          throw new IllegalStateException("invariant");
        });
    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("seed=1")
        .hasRootCauseMessage("invariant");
  }

  @Test
  void backgroundTaskMayNotUseLoop() {
    CompletableFuture<?> future = process.submit(Pool.READ, process::getRandom);
    assertThatThrownBy(() -> simulation.await(future))
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void wallClockJumpLeavesMonotonicClockUnchanged() {
    long wallMillis = process.getWallClockMillis();
    long monotonicNanos = process.getMonotonicNanos();
    process.getMachine().jumpWallClock(Duration.ofSeconds(-5));
    assertThat(process.getWallClockMillis()).isEqualTo(wallMillis - 5_000);
    assertThat(process.getMonotonicNanos()).isEqualTo(monotonicNanos);
  }

  private static List<Integer> recordCompletionOrder(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedProcess process = simulation.addMachine("a").startProcess();
    List<Integer> order = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      int value = index;
      process.observe(process.submit(Pool.FLUSH, () -> value), order::add);
    }
    simulation.runUntil(() -> order.size() == 20);
    return order;
  }
}
