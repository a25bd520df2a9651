package io.rowshard.coordinator.zookeeper;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.Util;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a snapshot under a name that ZooKeeper does not load, until the synced log has each
 * transaction in it. The tree changes while it is serialized, so a snapshot can hold a part of a
 * transaction, which only the log completes. And a member applies a transaction that the others
 * have committed before its own log has it. Thread-safe, with one writer at a time.
 */
final class PendingSnapshot {
  private static final String FILE_NAME = "pending-snapshot";

  private final File directory;
  private volatile long appliedZxid;

  // The remaining fields are guarded by this object's monitor.
  private long syncedZxid;
  private long requiredZxid;
  private @Nullable File targetFile;

  PendingSnapshot(File directory) {
    this.directory = directory;
  }

  /** Must precede the transaction's first change of the tree. */
  void recordTransactionStart(long zxid) {
    appliedZxid = zxid;
  }

  /** Publishes the snapshot if a log that is durable up to {@code zxid} covers it. */
  synchronized void recordSync(long zxid) throws IOException {
    syncedZxid = zxid;
    publishIfCovered();
  }

  /** Forgets the transactions so far, because the leader's snapshot replaces their history. */
  synchronized void resetHistory() {
    appliedZxid = 0;
    syncedZxid = 0;
    targetFile = null;
  }

  /** A snapshot's final name, which it may not have yet, and its size. */
  record WrittenSnapshot(File file, long sizeBytes) {}

  /** Writes and syncs a snapshot, which replaces one that is still pending. */
  WrittenSnapshot writeSnapshot(DataTree tree, Map<Long, Integer> sessionTimeouts)
      throws IOException {
    synchronized (this) {
      targetFile = null;
    }
    File snapshot = new File(directory, Util.makeSnapshotName(tree.lastProcessedZxid));
    File pendingFile = new File(directory, FILE_NAME);
    new FileSnap(directory).serialize(tree, sessionTimeouts, pendingFile, /* fsync= */ true);
    long sizeBytes = pendingFile.length();
    synchronized (this) {
      targetFile = snapshot;
      requiredZxid = appliedZxid;
      publishIfCovered();
    }
    return new WrittenSnapshot(snapshot, sizeBytes);
  }

  private void publishIfCovered() throws IOException {
    if (targetFile != null && syncedZxid >= requiredZxid) {
      Files.move(directory.toPath().resolve(FILE_NAME), targetFile.toPath(), ATOMIC_MOVE);
      targetFile = null;
      DurableSnapLog.syncDirectory(directory);
    }
  }
}
