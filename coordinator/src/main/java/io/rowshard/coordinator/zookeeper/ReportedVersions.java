package io.rowshard.coordinator.zookeeper;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The metadata versions that servers have sent in their requests since this process started. Old
 * metadata does not name the servers that joined later, so no {@link MetadataVersionPoller} can
 * query them. Thread-safe.
 */
final class ReportedVersions {
  /** By cluster ID and epoch. A version implies the lower ones of its own epoch only. */
  private final Table<String, Long, Long> highestVersions = HashBasedTable.create();

  private final long serverRetryCycleNanos;
  private long startNanos = System.nanoTime();

  ReportedVersions(long serverRetryCycleNanos) {
    this.serverRetryCycleNanos = serverRetryCycleNanos;
  }

  /**
   * Excludes the time so far, such as that for loading the database, in which no server could call.
   */
  synchronized void restartPeriod() {
    startNanos = System.nanoTime();
  }

  /** Returns false if an earlier report implies this one. */
  synchronized boolean addVersion(String clusterId, long version) {
    long epoch = ZxidUtils.getEpochFromZxid(version);
    if (version <= highestVersions.row(clusterId).getOrDefault(epoch, 0L)) {
      return false;
    }
    highestVersions.put(clusterId, epoch, version);
    return true;
  }

  synchronized List<Long> listVersions(String clusterId) {
    return List.copyOf(highestVersions.row(clusterId).values());
  }

  synchronized boolean hasEveryCallerReported() {
    return System.nanoTime() - startNanos > serverRetryCycleNanos;
  }
}
