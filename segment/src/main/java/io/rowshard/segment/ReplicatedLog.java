package io.rowshard.segment;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.LogManifest;
import java.util.concurrent.CompletableFuture;

/**
 * The owner's side of one server's log. Callbacks run in the order of the calls that passed them,
 * never during such a call, and never after the log is fenced or closed. Nothing fails: without
 * three replicas or a {@linkplain SegmentService#renewLease lease}, groups wait.
 */
public interface ReplicatedLog {
  /** The log's connection to its server. */
  interface Listener {
    /**
     * Stores {@code manifest} in metadata. The future completes once it or a later one is
     * committed, and never fails.
     *
     * @param urgent false if the update may wait about a second for others to share its transaction
     */
    CompletableFuture<Void> registerManifest(LogManifest manifest, boolean urgent);

    /** Reports that a recovery has fenced this log, so it has been closed in metadata. */
    void onFenced();
  }

  /**
   * Appends a group and returns its LSN. LSNs are consecutive from 1.
   *
   * @param records whole {@link LogRecords}, at most 40 MiB; the log releases the buffer
   * @param onCommit runs when this group and every earlier one are committed
   */
  long append(ByteBuf records, Runnable onCommit);

  /**
   * Runs {@code onConfirm} once every earlier group has committed, and all replicas of one segment
   * have acknowledged a barrier or group sent during or after this call. Concurrent calls share
   * barriers. A barrier takes no LSN and needs no sync.
   */
  void confirmOwnership(Runnable onConfirm);

  /**
   * Like {@link #confirmOwnership}, but waits for no commit, and therefore for no disk. These
   * callbacks run in call order.
   */
  void awaitBarrier(Runnable onConfirm);

  /** Declares that committed manifests cover every record at or below {@code lsn}. */
  void release(long lsn);

  /**
   * Starts to replace all segments, spares included, and requires the flushes that release them.
   *
   * @return the lowest ID of a file that the log creates from now on
   */
  long retireSegments();

  /**
   * Returns an LSN that the server should flush past and release, or 0. Segments up to it lack a
   * replica or a rack, must leave a server, or are retired, too many or too old.
   */
  long getRequiredFlushLsn();

  /** Returns the age of the oldest group or barrier that has not completed, or 0. */
  long getStallNanos();
}
