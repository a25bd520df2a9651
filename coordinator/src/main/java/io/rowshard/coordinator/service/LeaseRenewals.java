package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.cluster.LogLeases;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Renews a {@linkplain LogLeases lease} only from a heartbeat that arrived before a commit of this
 * term began. That commit proves that no later term had closed the log when the heartbeat was sent.
 * All times are the servers' own, so it does not matter for how long this process or its clock
 * stops.
 */
public final class LeaseRenewals {
  /** The age of a lease at which its heartbeat causes a commit. One commit serves all logs. */
  private static final long RENEWAL_INTERVAL_NANOS = LogLeases.DURATION_NANOS / 10;

  private final Metadata metadata;
  private final GroupCommitter committer;

  // By log, the send time of its latest heartbeat before the next batch, and before the current
  // one.
  private Map<Log, Long> nextSendNanos = new HashMap<>();
  private Map<Log, Long> committingSendNanos = Map.of();

  public LeaseRenewals(Metadata metadata, GroupCommitter committer) {
    this.metadata = metadata;
    this.committer = committer;
  }

  /** Records a heartbeat of an open log, and returns the time from which its lease is renewed. */
  long renewLease(Log log, long sendNanos) {
    nextSendNanos.put(log, sendNanos);
    long startNanos = log.leaseStartNanos.orElse(sendNanos - LogLeases.DURATION_NANOS);
    if (sendNanos - committingSendNanos.getOrDefault(log, startNanos) >= RENEWAL_INTERVAL_NANOS) {
      metadata.forceWrite();
    }
    return startNanos;
  }

  /** Call this just before a batch is cut. A batch without writes proves nothing. */
  public void onBatchStart() {
    if (!metadata.hasWrites()) {
      return;
    }
    committingSendNanos = nextSendNanos;
    nextSendNanos = new HashMap<>();
    committer.runAfterCommit(
        () -> {
          committingSendNanos.forEach((log, nanos) -> log.leaseStartNanos = OptionalLong.of(nanos));
          committingSendNanos = Map.of();
        });
  }
}
