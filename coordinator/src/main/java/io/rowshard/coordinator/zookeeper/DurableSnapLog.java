package io.rowshard.coordinator.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's files, with the syncs that it omits. It does not sync its first snapshot, without
 * which it refuses to load the log; nor its periodic ones, on whose strength it purges logs; nor
 * any file's name.
 */
final class DurableSnapLog extends FileTxnSnapLog {
  DurableSnapLog(Path directory) throws IOException {
    super(directory.toFile(), directory.toFile());
    syncDirectory(directory.toFile());
    repairNewestLog();
  }

  @Override
  public File save(
      DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncRequested)
      throws IOException {
    File snapshot = super.save(tree, sessionTimeouts, /* syncSnap= */ true);
    syncDirectory(getSnapDir());
    return snapshot;
  }

  @Override
  public void commit() throws IOException {
    super.commit();
    syncDirectory(getSnapDir());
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
