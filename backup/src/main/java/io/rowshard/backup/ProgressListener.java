package io.rowshard.backup;

/** Receives the progress of a backup, restore or verification, in bytes of runs. */
@FunctionalInterface
public interface ProgressListener {
  void onProgress(long completedBytes, long totalBytes);
}
