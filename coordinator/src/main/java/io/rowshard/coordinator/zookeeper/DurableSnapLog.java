package io.rowshard.coordinator.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's files, with the syncs that it omits. It does not sync its first snapshot, without
 * which it refuses to load the log; nor its periodic ones, on whose strength it purges logs; nor
 * any file's name.
 *
 * <p>The first failure of the log is final. ZooKeeper would repeat a failed sync and acknowledge
 * its transactions, although Linux reports a lost write only once.
 */
final class DurableSnapLog extends FileTxnSnapLog {
  /** Snapshots thus add at most a quarter to the bytes that the log writes. */
  private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

  private final Consumer<IOException> failureHandler;
  private volatile long snapshotBytes;
  private volatile @Nullable IOException failure;

  /** {@code failureHandler} receives the log's first failure, on a thread of ZooKeeper. */
  DurableSnapLog(Path directory, Consumer<IOException> failureHandler) throws IOException {
    super(directory.toFile(), directory.toFile());
    this.failureHandler = failureHandler;
    syncDirectory(directory.toFile());
    repairNewestLog();
    File snapshot = findMostRecentSnapshot();
    snapshotBytes = snapshot == null ? 0 : snapshot.length();
  }

  /**
   * Returns the log since the last snapshot, less an allowance in proportion to that snapshot.
   * ZooKeeper compares this with a fixed limit to start the next one. Disk use and restart time are
   * therefore in proportion to the metadata, in a cluster of any size.
   */
  @Override
  public long getTotalLogSize() {
    return Math.max(0, super.getTotalLogSize() - LOG_BYTES_PER_SNAPSHOT_BYTE * snapshotBytes);
  }

  @Override
  public File save(
      DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncRequested)
      throws IOException {
    File snapshot = super.save(tree, sessionTimeouts, /* syncSnap= */ true);
    syncDirectory(getSnapDir());
    snapshotBytes = snapshot.length();
    return snapshot;
  }

  @Override
  public boolean append(Request request) throws IOException {
    checkUsable();
    try {
      return super.append(request);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  @Override
  public void commit() throws IOException {
    checkUsable();
    try {
      super.commit();
      syncDirectory(getSnapDir());
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** A new log must not reach the disk before the end of the previous one. */
  @Override
  public void rollLog() throws IOException {
    commit();
    super.rollLog();
  }

  /** A discarded proposal must not come back. */
  @Override
  public boolean truncateLog(long zxid) {
    boolean truncated = super.truncateLog(zxid);
    try {
      repairNewestLog();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the truncated log in " + getDataLogDir(), e);
    }
    return truncated;
  }

  private void checkUsable() throws IOException {
    IOException firstFailure = failure;
    if (firstFailure != null) {
      throw new IOException("the log has failed earlier", firstFailure);
    }
  }

  private IOException recordFailure(IOException cause) {
    IOException described = new IOException("cannot write the log in " + getDataLogDir(), cause);
    failure = described;
    failureHandler.accept(described);
    return described;
  }

  private void repairNewestLog() throws IOException {
    File[] logs = FileTxnLog.getLogFiles(getDataLogDir().listFiles(), 0);
    for (int index = logs.length - 1; index >= 0; index--) {
      if (LogTailRepair.repairLog(logs[index].toPath())) {
        break;
      }
      Files.delete(logs[index].toPath());
    }
    syncDirectory(getDataLogDir());
  }

  static void syncDirectory(File directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.toPath())) {
      channel.force(true);
    }
  }
}
