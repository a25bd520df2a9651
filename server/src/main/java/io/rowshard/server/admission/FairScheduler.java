package io.rowshard.server.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.TimeSlices;
import io.rowshard.server.admission.Task.Status;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares the event loop among clients and ranges. Tasks run for about one time slice in each
 * iteration of the loop, so timers, heartbeats and log replication never wait behind a backlog.
 *
 * <p>Each task is in two flows, its client's and its range's, and runs in the turn of either. Many
 * clients of one range therefore cannot delay another range, nor one client of many ranges another
 * client. Flows take turns of one quantum. As in FQ-CoDel, <em>sparse</em> flows, which were idle
 * and whose steps were cheap, go before <em>bulk</em> flows. Cost is elapsed time, so no kind of
 * request can be more expensive than it is accounted for.
 *
 * <p>The requests of an {@link IntakeQueue} start before the flows, for most of the time, and their
 * cheap tasks run at once.
 *
 * <p>A step that cannot be divided may <em>overrun</em> the slice. Another request needs several
 * iterations of the loop, and would wait for an overrun in each. Ranges that overrun repeatedly
 * therefore pause after each overrun for as long as it took.
 */
public final class FairScheduler {
  /** Limits the background work that steps start. Call {@link #scheduleSlice} when it rises. */
  interface Capacity {
    boolean permitsStep(boolean isSparse);
  }

  static final int QUANTA_PER_SLICE = 16;

  /** The intake queue is fair among tenants, and gets this multiple of the time of all flows. */
  static final int INTAKE_WEIGHT = 3;

  /** A single overrun may be a pause of the process. */
  private static final int MIN_PAUSED_OVERRUN_COUNT = 2;

  private final EventLoop loop;
  private final long sliceNanos;
  private final long quantumNanos;
  private final Capacity capacity;
  private final IntakeQueue intake;
  private final Runnable throttleListener;
  private final TimeSlices slices;
  private final Deque<Flow> sparseFlows = new ArrayDeque<>();
  private final Deque<Flow> bulkFlows = new ArrayDeque<>();
  private final Deque<Flow> throttledFlows = new ArrayDeque<>();

  /** How much longer sparse flows have recently run than bulk ones. Neither kind can starve. */
  private long sparseLeadNanos;

  /** The same for the intake queue against all flows, after {@link #INTAKE_WEIGHT}. */
  private long intakeLeadNanos;

  /** Until then, no range with repeated overruns takes a step. */
  private long overrunPauseEndNanos;

  /** Starts below zero in a slice that is longer than {@link #sliceNanos}. */
  private long usedSliceNanos;

  private long sliceFactor = 1;
  private boolean isStartingRequest;

  /** {@code throttleListener} must cause a later call of {@link #resumeThrottledFlows}. */
  FairScheduler(
      EventLoop loop,
      long sliceNanos,
      Capacity capacity,
      IntakeQueue intake,
      Runnable throttleListener) {
    this.intake = intake;
    this.loop = loop;
    this.sliceNanos = sliceNanos;
    this.throttleListener = throttleListener;
    this.capacity = capacity;
    quantumNanos = sliceNanos / QUANTA_PER_SLICE;
    slices = new TimeSlices(loop, sliceNanos, this::runSlice);
  }

  /** Runs, queues or refuses {@code task}. Without a backlog, its first step runs in this call. */
  public void submit(Task task) {
    boolean canRunNow =
        isStartingRequest
            ? !task.clientFlow.isExpensive() && task.rangeFlow.isCheap
            : !hasBacklog() && capacity.permitsStep(false);
    Status status = canRunNow ? runStep(task) : Status.RUNNABLE;
    scheduleSlice();
    if (status == Status.DONE) {
      return;
    }
    long waitNanos = Math.max(Admission.TASK_TIMEOUT_NANOS, task.getWaitNanos());
    task.hold =
        HeldRequest.tryHold(
            loop, task.client, task.getRequestBytes(), waitNanos, () -> cancel(task));
    if (task.hold == null) {
      task.refuse();
      return;
    }
    task.retainRequest();
    if (status != Status.PARKED) {
      enqueue(task);
    }
  }

  /** Makes a parked task runnable, unless it has ended. */
  public void resume(Task task) {
    if (task.isRetained()) {
      enqueue(task);
      scheduleSlice();
    }
  }

  /** Refuses a task between its steps, unless it has ended. */
  public void cancel(Task task) {
    if (task.isRetained()) {
      dequeue(task);
      release(task);
      task.refuse();
    }
  }

  /** Returns by what factor a long iteration of the loop has extended the latest slice. */
  long getSliceFactor() {
    return sliceFactor;
  }

  void scheduleSlice() {
    slices.scheduleSlice();
  }

  private void runSlice(long lengthNanos) {
    sliceFactor = lengthNanos / sliceNanos;
    usedSliceNanos = sliceNanos - lengthNanos;
    while (true) {
      boolean canRunSparse = !sparseFlows.isEmpty() && capacity.permitsStep(true);
      boolean canRunBulk = !bulkFlows.isEmpty() && capacity.permitsStep(false);
      boolean canRunFlow = canRunSparse || canRunBulk;
      if (!canRunFlow && !intake.hasRequests()) {
        usedSliceNanos = Math.max(0, usedSliceNanos);
        return;
      }
      if (usedSliceNanos >= sliceNanos) {
        scheduleSlice();
        return;
      }
      long previousNanos = usedSliceNanos;
      if (intake.hasRequests() && (!canRunFlow || intakeLeadNanos <= 0)) {
        startNextRequest();
        intakeLeadNanos =
            limitLead(intakeLeadNanos + (usedSliceNanos - previousNanos) / INTAKE_WEIGHT);
        continue;
      }
      boolean isSparse = canRunSparse && (!canRunBulk || sparseLeadNanos <= 0);
      runTurn((isSparse ? sparseFlows : bulkFlows).remove());
      long turnNanos = usedSliceNanos - previousNanos;
      sparseLeadNanos = limitLead(sparseLeadNanos + (isSparse ? turnNanos : -turnNanos));
      intakeLeadNanos = limitLead(intakeLeadNanos - turnNanos);
    }
  }

  private long limitLead(long leadNanos) {
    return Longs.constrainToRange(leadNanos, -sliceNanos, sliceNanos);
  }

  private void startNextRequest() {
    long originNanos = loop.getMonotonicNanos() - usedSliceNanos;
    isStartingRequest = true;
    intake.startNextRequest();
    isStartingRequest = false;
    usedSliceNanos = loop.getMonotonicNanos() - originNanos;
  }

  private void runTurn(Flow flow) {
    long endNanos = usedSliceNanos + quantumNanos;
    while (!flow.tasks.isEmpty()) {
      if (runQueuedStep(flow.tasks.iterator().next()) == Status.THROTTLED) {
        throttle(flow);
        return;
      }
      if (!flow.tasks.isEmpty() && (usedSliceNanos >= endNanos || !capacity.permitsStep(false))) {
        bulkFlows.add(flow);
        return;
      }
    }
    flow.isQueued = false;
  }

  private Status runQueuedStep(Task task) {
    dequeue(task);
    Status status = runStep(task);
    if (status == Status.DONE) {
      release(task);
    } else if (status != Status.PARKED) {
      enqueue(task);
    }
    return status;
  }

  private Status runStep(Task task) {
    long startNanos = loop.getMonotonicNanos();
    Flow range = task.rangeFlow;
    if (range.overrunCount >= MIN_PAUSED_OVERRUN_COUNT && startNanos < overrunPauseEndNanos) {
      return Status.THROTTLED;
    }
    Status status = task.runStep(startNanos + quantumNanos);
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    usedSliceNanos += elapsedNanos;
    if (status != Status.THROTTLED) {
      task.recordStep(elapsedNanos >= quantumNanos);
      range.overrunCount = elapsedNanos > sliceNanos ? range.overrunCount + 1 : 0;
      if (range.overrunCount >= MIN_PAUSED_OVERRUN_COUNT) {
        overrunPauseEndNanos = startNanos + elapsedNanos + computePauseNanos(elapsedNanos);
      }
    }
    return status;
  }

  /**
   * Returns the pause after indivisible work that delayed all requests by {@code delayNanos}. It
   * leaves the next such task time to run before its timeout.
   */
  public static long computePauseNanos(long delayNanos) {
    return Math.min(delayNanos, Admission.TASK_TIMEOUT_NANOS / 2);
  }

  /**
   * Throttled flows keep their order, so returning capacity goes to the one that waited longest.
   */
  private void throttle(Flow flow) {
    throttledFlows.add(flow);
    throttleListener.run();
  }

  void resumeThrottledFlows() {
    if (!throttledFlows.isEmpty()) {
      bulkFlows.addAll(throttledFlows);
      throttledFlows.clear();
      scheduleSlice();
    }
  }

  private void enqueue(Task task) {
    addToFlow(task, task.clientFlow);
    addToFlow(task, task.rangeFlow);
  }

  private void addToFlow(Task task, Flow flow) {
    flow.tasks.add(task);
    if (!flow.isQueued) {
      flow.isQueued = true;
      (flow.isCheap ? sparseFlows : bulkFlows).add(flow);
    }
  }

  private static void dequeue(Task task) {
    task.clientFlow.tasks.remove(task);
    task.rangeFlow.tasks.remove(task);
  }

  private static void release(Task task) {
    requireNonNull(task.hold).release();
    task.hold = null;
  }

  /** Returns whether new work must wait for a later slice. */
  boolean hasBacklog() {
    return usedSliceNanos >= sliceNanos
        || !sparseFlows.isEmpty()
        || !bulkFlows.isEmpty()
        || intake.hasRequests();
  }
}
