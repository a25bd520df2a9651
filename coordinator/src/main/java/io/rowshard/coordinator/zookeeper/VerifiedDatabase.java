package io.rowshard.coordinator.zookeeper;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.zookeeper.MetadataDigest.Verification;
import io.rowshard.protocol.proto.MemberSummary;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A database that either matches its digest or is empty. Damaged files stay untouched until the
 * leader's snapshot replaces them.
 *
 * <p>Of ZooKeeper's four ways to synchronize a follower, two remain: the transactions cached in the
 * leader's memory, and a snapshot. The leader's log can have gaps (ZOOKEEPER-2846). A truncation
 * keeps snapshots that contain the discarded transactions, and if it is interrupted, the memory
 * stays ahead of the log (ZOOKEEPER-5094).
 */
final class VerifiedDatabase extends ZKDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(VerifiedDatabase.class);

  /** ZooKeeper's default of 500 would hold gigabytes. */
  private static final int CACHED_TRANSACTION_COUNT = 8;

  private final DurableSnapLog files;
  private final Runnable snapshotListener;
  private final Runnable clearListener;
  private final AtomicReference<@Nullable Verification> verification = new AtomicReference<>();
  private volatile boolean synchronizedWithLeader;
  private volatile boolean damaged;
  private boolean truncationRefused;

  /**
   * {@code snapshotListener} runs after each snapshot that is sent to a follower, and {@code
   * clearListener} after the state in memory was discarded.
   */
  VerifiedDatabase(DurableSnapLog files, Runnable snapshotListener, Runnable clearListener) {
    super(files);
    this.files = files;
    this.snapshotListener = snapshotListener;
    this.clearListener = clearListener;
    commitLogCount = CACHED_TRANSACTION_COUNT;
  }

  DurableSnapLog getFiles() {
    return files;
  }

  MetadataTree getMetadataTree() {
    return new MetadataTree(getDataTree());
  }

  /** Returns the entries, or none while a snapshot is being read. Thread-safe. */
  Map<String, ByteString> readEntries() {
    MetadataTree tree = getMetadataTree();
    return super.isInitialized() ? MetadataTree.selectEntries(tree.readNodes()) : Map.of();
  }

  @Override
  public void clear() {
    verification.set(null);
    super.clear();
    clearListener.run();
  }

  @Override
  public ProcessTxnResult processTxn(
      TxnHeader header, org.apache.jute.Record body, @Nullable TxnDigest digest) {
    files.recordTransactionStart(header.getZxid());
    return super.processTxn(header, body, digest);
  }

  MemberSummary readSummary() {
    return getMetadataTree().readSummary().toBuilder().setDamaged(isDamaged()).build();
  }

  private boolean isDamaged() {
    return damaged && !super.isInitialized();
  }

  @Override
  public boolean isInitialized() {
    return damaged || super.isInitialized();
  }

  /** Starting the peer calls this again, and must not replay the log a second time. */
  @Override
  public long loadDataBase() throws IOException {
    if (!isInitialized()) {
      loadFiles();
    }
    return getDataTreeLastProcessedZxid();
  }

  private void loadFiles() throws IOException {
    synchronizedWithLeader = false;
    try {
      super.loadDataBase();
      MetadataDigest.verifyNodes(getMetadataTree().readNodes());
    } catch (UnsupportedOperationException e) {
      throw new IOException("cannot read %s: %s".formatted(files.getSnapDir(), e.getMessage()), e);
    } catch (IOException | RuntimeException e) {
      LOG.error(
          "The metadata in {} is damaged: {}. This coordinator will not use it, and will copy the"
              + " metadata once the other coordinators have a leader.",
          files.getSnapDir(),
          e.getMessage());
      clear();
      damaged = true;
    }
  }

  /**
   * Verifies the state in memory, and reads the files again if it is wrong or if ZooKeeper has
   * discarded it. No transaction may be in progress.
   *
   * @return whether the files were read
   */
  boolean reloadUnlessValid() throws IOException {
    if (isInitialized()) {
      try {
        verification.set(Verification.verifyNodes(getMetadataTree().readNodes()));
        return false;
      } catch (DamagedMetadataException e) {
        LOG.error("Discarding the metadata in memory: {}", e.getMessage());
        clear();
      }
    }
    loadFiles();
    return true;
  }

  /**
   * Returns the verification from the start of the last election once, or one of no nodes. It
   * retains all values, so the election's end must take it.
   */
  @CanIgnoreReturnValue
  Verification takeVerification() {
    return Objects.requireNonNullElseGet(
        verification.getAndSet(null), () -> Verification.verifyNodes(Map.of()));
  }

  /** Returns whether a leader has confirmed the state since it was read from the files. */
  boolean isSynchronized() {
    return synchronizedWithLeader;
  }

  void markSynchronized() {
    if (damaged) {
      LOG.info("Replaced the damaged metadata in {} with the leader's", files.getSnapDir());
    }
    damaged = false;
    truncationRefused = false;
    synchronizedWithLeader = true;
  }

  boolean isTruncationRefused() {
    return truncationRefused;
  }

  /**
   * Returns whether the leader's cached transactions cannot update this database. A zxid that
   * starts an epoch names no transaction, so the leader would only assume that its history has it.
   */
  boolean needsSnapshot() {
    return truncationRefused || ZxidUtils.getCounterFromZxid(getDataTreeLastProcessedZxid()) == 0;
  }

  @Override
  public boolean isTxnLogSyncEnabled() {
    return false;
  }

  @Override
  public boolean truncateLog(long zxid) throws IOException {
    truncationRefused = true;
    throw new IOException(
        "requesting a snapshot instead of a truncation to zxid=0x%x".formatted(zxid));
  }

  @Override
  public void serializeSnapshot(OutputArchive archive) throws IOException, InterruptedException {
    super.serializeSnapshot(archive);
    snapshotListener.run();
  }
}
