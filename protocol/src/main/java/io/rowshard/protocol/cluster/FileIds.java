package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.protocol.proto.RetiredFilesOrBuilder;

/** A file ID holds the ID of the log that created the file above a counter of that log. */
public final class FileIds {
  private static final int COUNTER_BITS = 36;

  private FileIds() {}

  public static long getFirstFileId(int logId) {
    return (long) logId << COUNTER_BITS;
  }

  public static int getLogId(long fileId) {
    return (int) (fileId >>> COUNTER_BITS);
  }

  /** Returns the files that either sweep has retired. */
  public static RetiredFiles mergeRetiredFiles(RetiredFiles first, RetiredFiles second) {
    RetiredFiles later = first.getLastLogId() > second.getLastLogId() ? first : second;
    RetiredFiles.Builder merged = later.toBuilder();
    for (int logId : later.getRetainedFileIdsMap().keySet()) {
      merged.putRetainedFileIds(
          logId, Math.max(getRetainedFileId(logId, first), getRetainedFileId(logId, second)));
    }
    return merged.build();
  }

  /** Returns the lowest file ID of a log that is not retired. */
  private static long getRetainedFileId(int logId, RetiredFilesOrBuilder retiredFiles) {
    return logId > retiredFiles.getLastLogId()
        ? 0
        : retiredFiles.getRetainedFileIdsOrDefault(logId, Long.MAX_VALUE);
  }

  public static boolean isRetired(long fileId, RetiredFilesOrBuilder retiredFiles) {
    return fileId < getRetainedFileId(getLogId(fileId), retiredFiles);
  }
}
