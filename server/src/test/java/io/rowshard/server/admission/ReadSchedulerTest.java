package io.rowshard.server.admission;

import static io.rowshard.server.admission.ReadScheduler.MAX_WAIT_NANOS;
import static io.rowshard.server.admission.ReadScheduler.SLOT_COUNT;
import static io.rowshard.server.admission.ReadScheduler.SLOT_TIMEOUT_NANOS;
import static io.rowshard.server.admission.ReadScheduler.TARGET_WAIT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ReadSchedulerTest {
  private static final int MAX_QUEUED_COUNT = 1_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess loop = simulation.addMachine("server").startProcess();
  private final ReadScheduler scheduler = new ReadScheduler(loop, MAX_QUEUED_COUNT);
  private final List<Integer> retryMillis = new ArrayList<>();
  private int startCount;

  private void submitReads(int readCount, int slotCount, CompletableFuture<?> evaluation) {
    ReadScheduler.Task task =
        new ReadScheduler.Task() {
          @Override
          public CompletableFuture<?> start() {
            startCount++;
            return evaluation;
          }

          @Override
          public void refuse(int retryAfterMillis) {
            retryMillis.add(retryAfterMillis);
          }
        };
    for (int index = 0; index < readCount; index++) {
      scheduler.submit(task, slotCount, 1);
    }
  }

  @Test
  void otherTasksRunBetweenBatchesOfCachedReads() {
    submitReads(500, 1, CompletableFuture.completedFuture(null));
    CompletableFuture<Integer> earlierStartCount =
        CompletableFuture.supplyAsync(() -> startCount, loop);

    assertThat(simulation.await(earlierStartCount)).isLessThanOrEqualTo(2 * SLOT_COUNT);
    simulation.runUntil(() -> startCount == 500);
    assertThat(retryMillis).isEmpty();
  }

  @Test
  void readsThatWaitForIoGiveUpTheirSlots() {
    submitReads(SLOT_COUNT + 1, 1, new CompletableFuture<>());
    simulation.runFor(Duration.ofNanos(SLOT_TIMEOUT_NANOS / 2));
    assertThat(startCount).isEqualTo(SLOT_COUNT);

    simulation.runFor(Duration.ofNanos(SLOT_TIMEOUT_NANOS));
    assertThat(startCount).isEqualTo(SLOT_COUNT + 1);
  }

  @Test
  void refusesNewReadsAtTargetWaitAndQueuedReadsAtMaximumWait() {
    submitReads(3, SLOT_COUNT, new CompletableFuture<>());
    simulation.runFor(Duration.ofNanos(2 * TARGET_WAIT_NANOS));
    submitReads(1, 1, new CompletableFuture<>());
    assertThat(retryMillis).hasSize(1);

    simulation.runFor(Duration.ofNanos(MAX_WAIT_NANOS));
    assertThat(retryMillis).hasSize(3);
    assertThat(startCount).isEqualTo(1);
  }

  @Test
  void spreadsRetriesOfReadsThatFindQueueFull() {
    submitReads(SLOT_COUNT + MAX_QUEUED_COUNT + 20_000, 1, new CompletableFuture<>());

    assertThat(retryMillis).hasSize(20_000).isSorted().startsWith(50).endsWith(2_000);
  }
}
