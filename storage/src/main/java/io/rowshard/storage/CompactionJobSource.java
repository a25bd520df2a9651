package io.rowshard.storage;

import io.rowshard.storage.CompactionScheduler.Queue;

/** One range, as the {@link CompactionScheduler} sees it. */
interface CompactionJobSource {
  /** Does the periodic checks, which depend on time or on other servers. */
  void maintainRuns();

  boolean hasDueJob(Queue queue);

  /**
   * Ranks the job for which {@link #hasDueJob} holds; the highest starts first. That is the repair
   * of the run with the least redundancy, the reclamation with the least output, and otherwise a
   * job of the range with the most runs.
   */
  int getJobPriority(Queue queue);

  /** Starts the job for which {@link #hasDueJob} holds. */
  void startJob(Queue queue, Runnable onEnd);

  long getBacklogBytes();

  int getRepairBacklogRunCount();
}
