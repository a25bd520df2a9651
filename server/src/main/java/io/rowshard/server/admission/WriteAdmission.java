package io.rowshard.server.admission;

import com.google.common.primitives.Ints;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.ServerContext;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.SessionId;
import io.rowshard.server.write.Flusher;
import io.rowshard.server.write.GroupCommitter;
import org.jspecify.annotations.Nullable;

/** Refuses a batch early when a queue is full or the storage behind it has fallen behind. */
public final class WriteAdmission {
  private static final int MIN_RECOVERY_RETRY_MILLIS = 25;
  private static final int MAX_RECOVERY_RETRY_MILLIS = 300;
  private static final int RETRY_MILLIS_PER_RECOVERING_RANGE = 8;

  /** Each other step of a move or split takes about one sync. */
  private static final int MOVE_RETRY_MILLIS = 5;

  private static final int OVERLOAD_RETRY_MILLIS = 50;
  private static final Refusal LOG_BEHIND =
      Refusal.pauseServer(OVERLOAD_RETRY_MILLIS, "the server is overloaded: the log is behind");
  private static final Refusal FLUSH_BEHIND =
      Refusal.pauseServer(OVERLOAD_RETRY_MILLIS, "the server is overloaded: flushes are behind");
  private static final Refusal RANGE_FLUSH_BEHIND =
      createOverload("the range's flushes are behind");
  private static final Refusal COMPACTION_BEHIND = createOverload("compaction is behind");
  private static final Refusal SESSIONS_FULL = createOverload("session memory is full");
  private static final Refusal CLUSTER_FULL =
      Refusal.failBatch(
          "the cluster is full: fewer than three machines have disk space; drop a table, shorten a time to live or add servers");

  private final ServerContext context;
  private final GroupCommitter groups;
  private final Flusher flusher;
  private final RecoveryQueue recoveries;

  // Sampled at each tick.
  private boolean clusterFull;
  private long sessionBytes;

  public WriteAdmission(
      ServerContext context, GroupCommitter groups, Flusher flusher, RecoveryQueue recoveries) {
    this.recoveries = recoveries;
    this.context = context;
    this.groups = groups;
    this.flusher = flusher;
  }

  private static Refusal createOverload(String cause) {
    return Refusal.retryAfter(OVERLOAD_RETRY_MILLIS, "the server is overloaded: " + cause);
  }

  public void updateSamples(boolean clusterFull, long sessionBytes) {
    this.clusterFull = clusterFull;
    this.sessionBytes = sessionBytes;
  }

  /** Returns why {@code range} takes no batch from this caller now, or null if it does. */
  public @Nullable Refusal findRefusal(Range range, PeerIdentity caller, SessionId sessionId) {
    String denial = Grants.findWriteDenial(caller, range.getTable());
    if (denial != null) {
      return Refusal.failBatch(denial);
    }
    if (range.getState() != Range.State.OPEN) {
      return Refusal.retryAfter(
          range.isRecovering() ? computeRecoveryRetryMillis() : MOVE_RETRY_MILLIS,
          range.describeUnavailability());
    }
    if (clusterFull) {
      return CLUSTER_FULL;
    }
    Refusal backlog = findBacklog(range);
    if (backlog != null) {
      return backlog;
    }
    // Refusing a growing fraction of batches slows ingest smoothly, and never stops it.
    double compactionPressure = range.getStore().getCompactionPressure();
    if (compactionPressure > 0
        && context.loop().getRandom().nextDouble() < 0.95 * compactionPressure) {
      return COMPACTION_BEHIND;
    }
    // A known session is admitted, because its requests acknowledge outcomes and so free memory.
    if (sessionBytes > context.config().getMaxSessionBytes()
        && range.getSessions().getHighestSequence(sessionId) == 0) {
      return SESSIONS_FULL;
    }
    return null;
  }

  /**
   * Both the rest of a recovery and the number of waiting clients grow with the ranges that are
   * left. A delay in proportion to them keeps retries from taking the CPU that the recovery needs.
   */
  private int computeRecoveryRetryMillis() {
    return Ints.constrainToRange(
        recoveries.getActiveRangeCount() * RETRY_MILLIS_PER_RECOVERING_RANGE,
        MIN_RECOVERY_RETRY_MILLIS,
        MAX_RECOVERY_RETRY_MILLIS);
  }

  /** Returns why the log or the memtables can take no more of {@code range}'s data, or null. */
  public @Nullable Refusal findBacklog(Range range) {
    if (groups.getUncommittedBytes() > context.config().getMaxQueueBytes()) {
      return LOG_BEHIND;
    }
    if (flusher.isServerBehind()) {
      return FLUSH_BEHIND;
    }
    return flusher.isRangeBehind(range) ? RANGE_FLUSH_BEHIND : null;
  }

  /** Returns why no further outcome can be retained, even for a known session, or null. */
  public @Nullable Refusal findOutcomeRefusal() {
    return sessionBytes > 2 * context.config().getMaxSessionBytes() ? SESSIONS_FULL : null;
  }
}
