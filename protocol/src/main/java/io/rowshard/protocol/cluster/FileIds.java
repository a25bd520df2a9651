package io.rowshard.protocol.cluster;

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

  public static boolean isRetired(long fileId, RetiredFilesOrBuilder retiredFiles) {
    int logId = getLogId(fileId);
    return logId <= retiredFiles.getLastLogId()
        && fileId < retiredFiles.getRetainedFileIdsOrDefault(logId, Long.MAX_VALUE);
  }
}
