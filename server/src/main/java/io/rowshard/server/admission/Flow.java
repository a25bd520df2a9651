package io.rowshard.server.admission;

import java.util.LinkedHashSet;
import java.util.Set;

/** The runnable tasks of one client or one range in one {@link FairScheduler}. */
public final class Flow {
  final Set<Task> tasks = new LinkedHashSet<>();

  /** Whether the flow is in one of the scheduler's queues, or has its turn. */
  boolean isQueued;

  /** Whether the flow's steps take less than a quantum. A new flow has yet to show that. */
  boolean isCheap;

  private boolean hasRunStep;
  private boolean wasLastStepSlow;

  /** For a range, how many of its latest steps in succession each took longer than a slice. */
  long overrunCount;

  /** Returns whether the flow has shown that it is not cheap. */
  boolean isExpensive() {
    return hasRunStep && !isCheap;
  }

  /** A single slow step may be a pause of the process, so a cheap flow stays cheap after it. */
  void recordStep(boolean isSlow) {
    isCheap = !isSlow || (isCheap && !wasLastStepSlow);
    hasRunStep = true;
    wasLastStepSlow = isSlow;
  }
}
