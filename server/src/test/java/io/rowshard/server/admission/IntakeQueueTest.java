package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.server.BusyLoop;
import io.rowshard.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IntakeQueueTest {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(4);
  private static final long REQUEST_NANOS = MILLISECONDS.toNanos(1);
  private static final int BURST_TABLE_ID = 1;
  private static final int STEADY_TABLE_ID = 2;

  private final Simulation simulation = new Simulation(1);
  private final BusyLoop loop = new BusyLoop(simulation.addMachine("server").startProcess());
  private final MemoryBudget budget = MemoryBudget.divide(1 << 30);
  private final Admission admission = new Admission(loop, budget, SLICE_NANOS);
  private final CreditPool credits = admission.getCredits();

  /** The table of each request that has started. */
  private final List<Integer> startedTableIds = new ArrayList<>();

  private int stepCount;

  /** Uses up the current slice, so that later requests queue. */
  @BeforeEach
  void createBacklog() {
    assertThat(tryQueueRequest(BURST_TABLE_ID, 100)).as("queued without a backlog").isFalse();
    submitTask(SLICE_NANOS);
  }

  /** Submits a task of one step, whose flows are sparse. */
  private void submitTask(long stepNanos) {
    ClientAccount client = createClient(BURST_TABLE_ID);
    client.getWriteFlow().isCheap = true;
    submitTask(client, client.getWriteFlow(), stepNanos);
  }

  private void submitTask(ClientAccount client, Flow rangeFlow, long stepNanos) {
    Task task =
        new Task(client, client.getWriteFlow(), rangeFlow) {
          @Override
          protected Status runStep(long deadlineNanos) {
            stepCount++;
            loop.spendTime(stepNanos);
            return Status.DONE;
          }

          @Override
          protected int getRequestBytes() {
            return 0;
          }

          @Override
          protected void refuse() {
            throw new AssertionError("the task was refused");
          }
        };
    admission.getWriteScheduler().submit(task);
  }

  private ClientAccount createClient(int tableId) {
    ClientAccount client = admission.getAccount(new FakePeer());
    client.recordTable(tableId, 1);
    return client;
  }

  @CanIgnoreReturnValue
  private boolean tryQueueRequest(int tableId, int byteCount) {
    ClientAccount client = createClient(tableId);
    return admission.tryQueueRequest(
        client,
        credits.startRequest(client, byteCount),
        () -> {
          startedTableIds.add(tableId);
          loop.spendTime(REQUEST_NANOS);
        });
  }

  private void queueRequests(int tableId, int requestCount, int byteCount) {
    for (int index = 0; index < requestCount; index++) {
      assertThat(tryQueueRequest(tableId, byteCount)).isTrue();
    }
  }

  @Test
  void backlogStartsInSlicesAndReleasesItsMemory() {
    queueRequests(BURST_TABLE_ID, 100, 1_000);
    assertThat(budget.requests().getUsedBytes()).isGreaterThan(100 * 1_000);

    simulation.runUntil(() -> !startedTableIds.isEmpty());
    assertThat(startedTableIds).hasSize((int) (SLICE_NANOS / REQUEST_NANOS));

    simulation.runUntil(() -> startedTableIds.size() == 100);
    assertThat(budget.requests().getUsedBytes()).isZero();
  }

  @Test
  void batchesOfANewClientRunAtOnceUntilTheyProveExpensive() {
    ClientAccount client = createClient(BURST_TABLE_ID);
    List<Integer> stepCounts = new ArrayList<>();
    Runnable starter =
        () -> {
          for (long stepNanos : new long[] {1, REQUEST_NANOS, REQUEST_NANOS, 1}) {
            Flow rangeFlow = new Flow();
            rangeFlow.isCheap = true;
            int previousCount = stepCount;
            submitTask(client, rangeFlow, stepNanos);
            stepCounts.add(stepCount - previousCount);
          }
        };

    assertThat(admission.tryQueueRequest(client, credits.startRequest(client, 100), starter))
        .isTrue();
    simulation.runUntil(() -> !stepCounts.isEmpty());

    assertThat(stepCounts).containsExactly(1, 1, 1, 0);
  }

  @Test
  void otherTenantOvertakesABacklogAndGetsEqualBytes() {
    queueRequests(BURST_TABLE_ID, 200, 10_000 - HeldRequest.OVERHEAD_BYTES);
    simulation.runUntil(() -> startedTableIds.size() >= 50);
    startedTableIds.clear();

    queueRequests(STEADY_TABLE_ID, 200, 1_000 - HeldRequest.OVERHEAD_BYTES);
    simulation.runUntil(() -> startedTableIds.size() >= 110);

    assertThat(startedTableIds.subList(0, 110))
        .startsWith(STEADY_TABLE_ID)
        .filteredOn(tableId -> tableId == BURST_TABLE_ID)
        .hasSize(10);
  }

  @Test
  void longWaitClosesOnlyTheWindowsOfItsTenantUntilTheQueueIsEmpty() {
    int lagCount = (int) (CreditPool.MAX_LAG_NANOS / REQUEST_NANOS);
    queueRequests(BURST_TABLE_ID, lagCount + 100, 100);

    simulation.runUntil(() -> startedTableIds.size() > lagCount / 2);
    assertThat(credits.getWindowBytes(createClient(BURST_TABLE_ID))).isPositive();

    simulation.runUntil(() -> startedTableIds.size() > lagCount + 10);
    assertThat(credits.getWindowBytes(createClient(BURST_TABLE_ID))).isZero();
    assertThat(credits.getWindowBytes(createClient(STEADY_TABLE_ID))).isPositive();

    simulation.runUntil(() -> startedTableIds.size() == lagCount + 100);
    assertThat(credits.getWindowBytes(createClient(BURST_TABLE_ID))).isPositive();
  }

  @Test
  void queueAndCheapBatchesOfLargeRequestsStarveNeither() {
    for (int index = 0; index < 2_000; index++) {
      submitTask(REQUEST_NANOS / 10);
    }
    queueRequests(STEADY_TABLE_ID, 600, 100);

    simulation.runUntil(() -> startedTableIds.size() >= 100 * FairScheduler.INTAKE_WEIGHT);

    assertThat(stepCount).as("steps in the time of 100 requests").isBetween(950, 1_050);
  }

  @Test
  void largeRequestIsNotQueued() {
    assertThat(tryQueueRequest(BURST_TABLE_ID, IntakeQueue.MAX_REQUEST_BYTES + 1)).isFalse();
  }

  @Test
  void queueIsBoundedByTheRequestPool() {
    long limitBytes = budget.requests().getLimitBytes();
    for (long count = limitBytes / IntakeQueue.MAX_REQUEST_BYTES; count > 0; count--) {
      tryQueueRequest(BURST_TABLE_ID, IntakeQueue.MAX_REQUEST_BYTES);
    }
    assertThat(tryQueueRequest(BURST_TABLE_ID, IntakeQueue.MAX_REQUEST_BYTES)).isFalse();
    assertThat(budget.requests().getUsedBytes()).isBetween(limitBytes / 2, limitBytes);
  }
}
