package io.rowshard.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkState;

import java.io.File;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's files, with the syncs that it omits. It does not sync its first snapshot, without
 * which it refuses to load the log; nor its periodic ones, on whose strength it purges logs; nor
 * any file's name.
 *
 * <p>The first failure of the log is final. ZooKeeper would repeat a failed sync and acknowledge
 * its transactions, although Linux reports a lost write only once.
 *
 * <p>The files always hold one history without a gap. ZooKeeper would keep its old files beside a
 * snapshot from the leader, and later replay the transactions before and after it as one sequence.
 */
final class DurableSnapLog extends FileTxnSnapLog {
  private static final Logger LOG = LoggerFactory.getLogger(DurableSnapLog.class);
  private static final int RETAINED_SNAPSHOT_COUNT = 3;

  /** Snapshots thus add at most a quarter to the bytes that the log writes. */
  private static final double MIN_LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

  private static final double MAX_LOG_BYTES_PER_SNAPSHOT_BYTE = 6;

  private final Consumer<IOException> failureHandler;
  private final AtomicBoolean skipsSnapshot = new AtomicBoolean();
  private final PendingSnapshot pendingSnapshot;
  private volatile long appendedZxid;
  private volatile long syncedZxid;
  private volatile @Nullable MetadataArchive archive;
  private volatile long logMarginBytes;
  private volatile long syncedLogBytes;
  private volatile @Nullable IOException failure;
  private boolean closed; // Guarded by this object's monitor.

  /** {@code failureHandler} receives the log's first failure, on a thread of ZooKeeper. */
  DurableSnapLog(Path directory, Consumer<IOException> failureHandler) throws IOException {
    super(directory.toFile(), directory.toFile());
    this.failureHandler = failureHandler;
    pendingSnapshot = new PendingSnapshot(getSnapDir());
    syncDirectory(directory.toFile());
    repairNewestLog();
    File snapshot = findMostRecentSnapshot();
    logMarginBytes = snapshot == null ? 0 : chooseLogMarginBytes(snapshot.length());
  }

  /**
   * A snapshot delays its member's syncs of the log. The margin is random, so that the other
   * members commit meanwhile instead of writing their snapshots too.
   */
  private static long chooseLogMarginBytes(long snapshotBytes) {
    return (long)
        (snapshotBytes
            * ThreadLocalRandom.current()
                .nextDouble(MIN_LOG_BYTES_PER_SNAPSHOT_BYTE, MAX_LOG_BYTES_PER_SNAPSHOT_BYTE));
  }

  /**
   * Returns the log since the last snapshot, less a margin in proportion to that snapshot.
   * ZooKeeper compares this with a fixed limit to start the next one. Disk use and restart time are
   * therefore in proportion to the metadata, in a cluster of any size.
   */
  @Override
  public long getTotalLogSize() {
    return Math.max(0, syncedLogBytes - logMarginBytes);
  }

  @Override
  public void setTotalLogSize(long sizeBytes) {
    super.setTotalLogSize(sizeBytes);
    syncedLogBytes = sizeBytes;
  }

  /**
   * Replaces the next snapshot with a sync of the log, which holds the same state. A new leader
   * would write all metadata to its disk before it accepts a follower.
   */
  void skipNextSnapshot() {
    skipsSnapshot.set(true);
  }

  /** Must precede the transaction's first change of the tree, unless it was read from the log. */
  void recordTransactionStart(long zxid) {
    pendingSnapshot.recordTransactionStart(zxid);
  }

  /** Keeps the files that a snapshot from the leader replaces in {@code archive}, unless null. */
  void setArchive(@Nullable MetadataArchive archive) {
    this.archive = archive;
  }

  /**
   * Writes a snapshot, which may stay {@linkplain PendingSnapshot pending}. ZooKeeper requests a
   * sync only for a snapshot that it has received from the leader, which is verified first and then
   * replaces all other files.
   */
  @Override
  public synchronized File save(
      DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean receivedFromLeader)
      throws IOException {
    // An IOException would make ZooKeeper end the process.
    checkState(!closed, "cannot write a snapshot in %s after its files were closed", getSnapDir());
    if (skipsSnapshot.getAndSet(false) && !receivedFromLeader) {
      // A follower's timeout allows its candidate only the two syncs of the epoch.
      if (appendedZxid != syncedZxid || failure != null) {
        commit();
      }
      return findMostRecentSnapshot();
    }
    if (receivedFromLeader) {
      verifyReceivedTree(tree);
      rollLog();
      appendedZxid = 0;
      syncedZxid = 0;
      pendingSnapshot.resetHistory();
      MetadataArchive target = archive;
      if (target != null) {
        target.storeFiles(getSnapDir().getParentFile().toPath(), listDatabaseFiles());
      }
    }
    PendingSnapshot.WrittenSnapshot written = pendingSnapshot.writeSnapshot(tree, sessionTimeouts);
    File snapshot = written.file();
    logMarginBytes = chooseLogMarginBytes(written.sizeBytes());
    if (receivedFromLeader) {
      for (File file : listDatabaseFiles()) {
        if (!file.equals(snapshot)) {
          Files.delete(file.toPath());
        }
      }
      syncDirectory(getSnapDir());
    }
    return snapshot;
  }

  private void verifyReceivedTree(DataTree tree) {
    try {
      MetadataDigest.verifyNodes(new MetadataTree(tree).readNodes());
    } catch (DamagedMetadataException e) {
      LOG.error("Refusing the leader's copy of the metadata: {}", e.getMessage());
      throw e;
    } catch (UnsupportedOperationException e) {
      failureHandler.accept(new IOException("cannot read the leader's copy: " + e.getMessage(), e));
      throw e;
    }
  }

  /** Lists the logs first and the newest first, so that an interrupted deletion leaves no gap. */
  private List<File> listDatabaseFiles() {
    File[] files = getSnapDir().listFiles();
    return Stream.of(FileTxnLog.LOG_FILE_PREFIX, FileSnap.SNAPSHOT_FILE_PREFIX)
        .flatMap(
            prefix ->
                Util.sortDataDir(files, prefix, /* ascending= */ false).stream()
                    .filter(file -> file.getName().startsWith(prefix)))
        .toList();
  }

  /** ZooKeeper's own purge runs hourly at most, and a large cluster logs gigabytes in an hour. */
  synchronized void purgeFiles() {
    File directory = getSnapDir().getParentFile();
    try {
      PurgeTxnLog.purge(directory, directory, RETAINED_SNAPSHOT_COUNT);
    } catch (IOException e) {
      LOG.warn("Cannot delete old snapshots in {}", directory, e);
    }
  }

  /** ZooKeeper's replay continues with the next log if one is absent or ends early. */
  @Override
  public void processTransaction(
      TxnHeader header, DataTree tree, Map<Long, Integer> sessions, org.apache.jute.Record body)
      throws KeeperException.NoNodeException {
    long zxid = header.getZxid();
    if (zxid > tree.lastProcessedZxid + 1 && ZxidUtils.getCounterFromZxid(zxid) > 1) {
      throw new DamagedMetadataException(
          "the log has a gap between zxid=0x%x and zxid=0x%x"
              .formatted(tree.lastProcessedZxid, zxid));
    }
    super.processTransaction(header, tree, sessions, body);
  }

  @Override
  public boolean append(Request request) throws IOException {
    checkUsable();
    try {
      boolean isAppended = super.append(request);
      if (isAppended) {
        appendedZxid = request.getHdr().getZxid();
      }
      return isAppended;
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  @Override
  public void commit() throws IOException {
    checkUsable();
    try {
      long zxid = appendedZxid;
      super.commit();
      // Without preallocation, ZooKeeper knows the size only until the next append.
      syncedLogBytes = super.getTotalLogSize();
      syncDirectory(getSnapDir());
      pendingSnapshot.recordSync(zxid);
      syncedZxid = zxid;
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

  /** Waits for a snapshot in progress, whose failure would end the process. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    super.close();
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

  /** A FileChannel would fail on the interrupt that stops a member, and ZooKeeper would exit. */
  static void syncDirectory(File directory) throws IOException {
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(directory.toPath())) {
      channel.force(true);
    }
  }
}
