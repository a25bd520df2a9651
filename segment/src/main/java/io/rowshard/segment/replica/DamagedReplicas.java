package io.rowshard.segment.replica;

import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replicas that are in the index, but whose file has disappeared or is unreadable. */
public final class DamagedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedReplicas.class);

  private final SegmentContext context;
  private final LongSet missingFileIds = new LongOpenHashSet();
  private final LongSet corruptFileIds = new LongOpenHashSet();

  /** The files that the last listing could not list or open. */
  private LongSet inaccessibleFileIds = new LongOpenHashSet();

  /** The corrupt files in which a repeated read has not found a defect. */
  private final LongSet unconfirmedFileIds = new LongOpenHashSet();

  private long version;

  public DamagedReplicas(SegmentContext context) {
    this.context = context;
  }

  /** Returns a number that rises whenever an earlier report about replicas may be wrong. */
  public long getVersion() {
    return version;
  }

  void invalidateReports() {
    version++;
  }

  void markMissing(ReplicaName name) {
    if (missingFileIds.add(name.fileId())) {
      invalidateReports();
    }
  }

  void markCorrupt(ReplicaName name, Throwable cause) {
    if (corruptFileIds.add(name.fileId())) {
      invalidateReports();
      context.metrics().corruptReplicas.increment();
      LOG.warn("Replica {} is corrupt or unreadable: {}", name, cause.toString());
    }
  }

  /** Reverts {@link #markCorrupt}. */
  void markIntact(ReplicaName name) {
    unconfirmedFileIds.remove(name.fileId());
    if (corruptFileIds.remove(name.fileId())) {
      invalidateReports();
    }
  }

  /** These files count as corrupt until the next call, because the cause may be transient. */
  void setInaccessibleFileIds(LongSet fileIds) {
    if (!fileIds.equals(inaccessibleFileIds)) {
      inaccessibleFileIds = fileIds;
      invalidateReports();
      LOG.warn("Replicas that cannot be listed or opened: replica_count={}", fileIds.size());
    }
  }

  /** Records whether the latest verification of a corrupt file has ended at a defect. */
  void setConfirmed(long fileId, boolean isConfirmed) {
    if (isConfirmed ? unconfirmedFileIds.remove(fileId) : unconfirmedFileIds.add(fileId)) {
      invalidateReports();
    }
  }

  /** Returns whether a file for which {@link #isCorrupt} holds may have no defect. */
  boolean mayBeIntact(long fileId) {
    return unconfirmedFileIds.contains(fileId) || inaccessibleFileIds.contains(fileId);
  }

  boolean isMissing(long fileId) {
    return missingFileIds.contains(fileId);
  }

  boolean isCorrupt(long fileId) {
    return corruptFileIds.contains(fileId) || inaccessibleFileIds.contains(fileId);
  }

  /** Removes a replica that has been deleted as garbage. */
  public void remove(long fileId) {
    missingFileIds.remove(fileId);
    corruptFileIds.remove(fileId);
    inaccessibleFileIds.remove(fileId);
    unconfirmedFileIds.remove(fileId);
  }
}
