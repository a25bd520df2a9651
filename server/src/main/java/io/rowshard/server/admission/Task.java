package io.rowshard.server.admission;

import org.jspecify.annotations.Nullable;

/**
 * One client's work on one range, which a {@link FairScheduler} runs in steps. It ends either with
 * a step that returns {@link Status#DONE} or with one call of {@link #refuse}.
 */
public abstract class Task {
  /** The state of a task after a step. */
  public enum Status {
    DONE,
    /** More work is ready. */
    RUNNABLE,
    /** A shared resource has no capacity for this client. The scheduler tries again shortly. */
    THROTTLED,
    /** The task waits for an event, after which it calls {@link FairScheduler#resume}. */
    PARKED
  }

  protected final ClientAccount client;
  final Flow clientFlow;
  final Flow rangeFlow;

  /** Not null exactly while the scheduler retains the task. */
  @Nullable HeldRequest hold;

  protected Task(ClientAccount client, Flow clientFlow, Flow rangeFlow) {
    this.client = client;
    this.clientFlow = clientFlow;
    this.rangeFlow = rangeFlow;
  }

  /** Does one unit of work if possible, and further ones until {@code deadlineNanos}. */
  protected abstract Status runStep(long deadlineNanos);

  /** Returns the size of the part of the request that later steps need. */
  protected abstract int getRequestBytes();

  /** Returns how long the task may wait, if that is longer than its scheduler's timeout. */
  protected long getWaitNanos() {
    return 0;
  }

  /** Copies that part out of the request's frame. Its memory has been reserved. */
  protected void retainRequest() {}

  /** Answers the unfinished work as refused, because it cannot wait, or cannot wait any longer. */
  protected abstract void refuse();

  /** Reports expensive work that a step has left to background threads. */
  protected final void markExpensive() {
    clientFlow.isCheap = false;
    rangeFlow.isCheap = false;
  }

  final void recordStep(boolean isSlow) {
    clientFlow.recordStep(isSlow);
    rangeFlow.recordStep(isSlow);
  }

  /** Returns whether the task has outlived its submission and has not ended. */
  protected final boolean isRetained() {
    return hold != null;
  }
}
