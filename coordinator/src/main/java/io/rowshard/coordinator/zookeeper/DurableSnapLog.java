package io.rowshard.coordinator.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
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

  private static void syncDirectory(File directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.toPath())) {
      channel.force(true);
    }
  }
}
