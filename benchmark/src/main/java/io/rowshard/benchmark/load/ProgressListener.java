package io.rowshard.benchmark.load;

import io.rowshard.benchmark.report.WriteStatistics;

/** Receives the progress of one process. */
public interface ProgressListener {
  void onStatus(String message);

  /** Reports the writes that completed in {@code second}. */
  void onSecond(int second, WriteStatistics writes);
}
