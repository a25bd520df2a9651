package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.server.BusyLoop;
import io.rowshard.server.admission.Task.Status;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FairSchedulerTest {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(4);
  private static final long QUANTUM_NANOS = SLICE_NANOS / FairScheduler.QUANTA_PER_SLICE;
  private static final long CHEAP_NANOS = QUANTUM_NANOS / 25;

  private final Simulation simulation = new Simulation(1);
  private final BusyLoop loop = new BusyLoop(simulation.addMachine("server").startProcess());
  private final MemoryBudget budget = MemoryBudget.divide(256 << 20);
  private final Admission admission = new Admission(loop, budget, SLICE_NANOS);
  private final FairScheduler scheduler = admission.getReadScheduler();

  /** The task of each step so far. */
  private final List<FakeTask> steps = new ArrayList<>();

  private final class FakeTask extends Task {
    private final long stepNanos;
    int remainingStepCount;
    int requestBytes;
    int refusalCount;
    long waitNanos;
    @Nullable Status blockedStatus;

    FakeTask(ClientAccount client, Flow range, int stepCount, long stepNanos) {
      super(client, client.getReadFlow(), range);
      this.remainingStepCount = stepCount;
      this.stepNanos = stepNanos;
    }

    @Override
    protected long getWaitNanos() {
      return waitNanos;
    }

    @Override
    protected Status runStep(long deadlineNanos) {
      if (blockedStatus != null) {
        return blockedStatus;
      }
      steps.add(this);
      loop.spendTime(stepNanos);
      return --remainingStepCount == 0 ? Status.DONE : Status.RUNNABLE;
    }

    @Override
    protected int getRequestBytes() {
      return requestBytes;
    }

    @Override
    protected void refuse() {
      refusalCount++;
    }
  }

  /** Returns a client whose last step was cheap. */
  private ClientAccount createClient() {
    ClientAccount client = admission.getAccount(new FakePeer());
    client.getReadFlow().isCheap = true;
    return client;
  }

  private FakeTask createCheapTask() {
    Flow range = new Flow();
    range.isCheap = true;
    return new FakeTask(createClient(), range, 1, CHEAP_NANOS);
  }

  /**
   * Submits {@code task} in the middle of a backlog, and returns how many steps precede its own.
   */
  private int countStepsBefore(FakeTask task) {
    simulation.runUntil(() -> steps.size() > 1_000);
    int submissionIndex = steps.size();
    scheduler.submit(task);
    simulation.runUntil(() -> task.remainingStepCount == 0);
    return steps.indexOf(task) - submissionIndex;
  }

  @Test
  void taskRunsDuringItsSubmissionWithoutABacklog() {
    scheduler.submit(createCheapTask());
    assertThat(steps).hasSize(1);
    assertThat(budget.requests().getUsedBytes()).isZero();
  }

  @Test
  void noTaskOfTheLoopRunsMuchLongerThanASlice() {
    for (int index = 0; index < 100; index++) {
      scheduler.submit(new FakeTask(createClient(), new Flow(), 1, QUANTUM_NANOS));
    }
    assertThat(steps).hasSize(FairScheduler.QUANTA_PER_SLICE);
    simulation.runUntil(() -> steps.size() > FairScheduler.QUANTA_PER_SLICE);
    assertThat(steps).hasSize(2 * FairScheduler.QUANTA_PER_SLICE);
    simulation.runUntil(() -> steps.size() == 100);
    assertThat(budget.requests().getUsedBytes()).isZero();
  }

  @Test
  void backlogGetsAThirdOfALoopWithLongIterations() {
    loop.execute(() -> loop.spendTime(20 * SLICE_NANOS));
    for (int index = 0; index < 300; index++) {
      scheduler.submit(new FakeTask(createClient(), new Flow(), 1, QUANTUM_NANOS));
    }
    steps.clear();
    simulation.runUntil(() -> !steps.isEmpty());
    assertThat(steps).hasSize(10 * FairScheduler.QUANTA_PER_SLICE);
  }

  @Test
  void expensiveClientsDoNotDelayACheapClientOfTheirRange() {
    Flow range = new Flow();
    for (int index = 0; index < 300; index++) {
      scheduler.submit(new FakeTask(createClient(), range, 10, QUANTUM_NANOS));
    }
    assertThat(countStepsBefore(new FakeTask(createClient(), range, 1, CHEAP_NANOS))).isZero();
  }

  @Test
  void expensiveRangesDoNotDelayACheapRangeOfTheirClient() {
    ClientAccount client = createClient();
    Flow cheapRange = new Flow();
    scheduler.submit(new FakeTask(client, cheapRange, 1, CHEAP_NANOS));
    for (int index = 0; index < 300; index++) {
      scheduler.submit(new FakeTask(client, new Flow(), 10, QUANTUM_NANOS));
    }
    assertThat(countStepsBefore(new FakeTask(client, cheapRange, 1, CHEAP_NANOS))).isZero();
  }

  @Test
  void clientLosesItsPriorityOnlyAfterTwoSlowSteps() {
    Flow range = new Flow();
    for (int index = 0; index < 300; index++) {
      scheduler.submit(new FakeTask(createClient(), range, 10, QUANTUM_NANOS));
    }
    ClientAccount client = createClient();
    assertThat(countStepsBefore(new FakeTask(client, range, 1, QUANTUM_NANOS))).isZero();
    assertThat(countStepsBefore(new FakeTask(client, range, 1, QUANTUM_NANOS))).isZero();
    assertThat(countStepsBefore(new FakeTask(client, range, 1, QUANTUM_NANOS))).isPositive();
  }

  @Test
  void sparseFlowsDoNotStarveABulkFlow() {
    FakeTask bulk = new FakeTask(createClient(), new Flow(), 20, QUANTUM_NANOS);
    scheduler.submit(bulk);
    Stream.generate(this::createCheapTask).limit(5_000).forEach(scheduler::submit);
    simulation.runUntil(() -> bulk.remainingStepCount == 0);
    assertThat(steps.lastIndexOf(bulk))
        .as("steps until both kinds have had 20 quanta")
        .isBetween(400, 600);
  }

  @Test
  void rangesThatOverrunRepeatedlyLeaveHalfOfTheTimeFree() {
    long stepNanos = 5 * SLICE_NANOS;
    scheduler.submit(new FakeTask(createClient(), new Flow(), 4, stepNanos));
    scheduler.submit(new FakeTask(createClient(), new Flow(), 4, stepNanos));
    simulation.runUntil(() -> steps.size() == 5);
    long startNanos = loop.getMonotonicNanos();

    FakeTask cheap = createCheapTask();
    scheduler.submit(cheap);
    simulation.runUntil(() -> steps.size() == 9);

    assertThat(steps.indexOf(cheap)).isEqualTo(5);
    assertThat(loop.getMonotonicNanos() - startNanos).isBetween(6 * stepNanos, 7 * stepNanos);
  }

  @Test
  void throttledTaskContinuesWhenCapacityReturns() {
    FakeTask task = createCheapTask();
    task.blockedStatus = Status.THROTTLED;
    scheduler.submit(task);
    simulation.runFor(Duration.ofMillis(100));
    task.blockedStatus = null;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(steps).containsExactly(task);
    assertThat(task.refusalCount).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"THROTTLED", "PARKED"})
  void timeoutRefusesATaskOnceAndReleasesItsMemory(Status status) {
    FakeTask task = createCheapTask();
    task.blockedStatus = status;
    scheduler.submit(task);
    assertThat(budget.requests().getUsedBytes()).isPositive();
    simulation.runUntil(
        () -> task.refusalCount > 0, Duration.ofNanos(2 * Admission.TASK_TIMEOUT_NANOS));

    task.blockedStatus = null;
    scheduler.resume(task);
    scheduler.cancel(task);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(steps).isEmpty();
    assertThat(task.refusalCount).isOne();
    assertThat(budget.requests().getUsedBytes()).isZero();
  }

  @Test
  void taskWaitsAsLongAsItsClient() {
    FakeTask task = createCheapTask();
    task.blockedStatus = Status.THROTTLED;
    task.waitNanos = Duration.ofSeconds(5).toNanos();
    scheduler.submit(task);

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(task.refusalCount).isZero();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(task.refusalCount).isOne();
  }

  @Test
  void taskThatCannotBeRetainedIsRefusedAtOnce() {
    List<FakeTask> tasks = Stream.generate(this::createCheapTask).limit(3).toList();
    for (FakeTask task : tasks) {
      task.blockedStatus = Status.PARKED;
      task.requestBytes = 4 << 20;
      scheduler.submit(task);
    }
    assertThat(tasks).map(task -> task.refusalCount).containsExactly(0, 0, 1);
  }

  @Test
  void expensiveReadsLeaveSlotsForCheapOnes() {
    for (int index = 0; index < Admission.READ_SLOT_COUNT / 2; index++) {
      admission.occupyReadSlot(new CompletableFuture<>());
    }
    FakeTask expensive = createCheapTask();
    expensive.markExpensive();
    FakeTask cheap = createCheapTask();
    List.of(expensive, cheap).forEach(scheduler::submit);
    simulation.runFor(Duration.ofNanos(Admission.READ_SLOT_TIMEOUT_NANOS / 2));
    assertThat(steps).containsExactly(cheap);
  }

  @Test
  void readSlotsGrowWithALongIteration() {
    for (int index = 0; index < Admission.READ_SLOT_COUNT; index++) {
      admission.occupyReadSlot(new CompletableFuture<>());
    }
    loop.execute(() -> loop.spendTime(4 * SLICE_NANOS));
    scheduler.submit(createCheapTask());
    simulation.runFor(Duration.ofMillis(1));
    assertThat(steps).hasSize(1);
  }

  @Test
  void readsThatWaitForIoReleaseTheirSlots() {
    for (int index = 0; index < Admission.READ_SLOT_COUNT; index++) {
      admission.occupyReadSlot(new CompletableFuture<>());
    }
    scheduler.submit(createCheapTask());
    simulation.runFor(Duration.ofNanos(Admission.READ_SLOT_TIMEOUT_NANOS / 2));
    assertThat(steps).isEmpty();
    simulation.runFor(Duration.ofNanos(Admission.READ_SLOT_TIMEOUT_NANOS));
    assertThat(steps).hasSize(1);
  }
}
