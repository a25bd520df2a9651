package io.rowshard.coordinator.service;

import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.TableRecord;

/**
 * Relates a purge to the table's replication at its start. A standby repeats only the purges that
 * start in its own replication and generation, so any other purge has no evidence from it.
 */
final class PurgePeers {
  private PurgePeers() {}

  /** Returns {@code record} with the replication of a purge that starts now. */
  static TableRecord.Builder recordPeer(TableRecord record) {
    TableRecord.Builder next = record.toBuilder().clearPurgeReplication();
    if (record.getTable().hasReplication()) {
      Replication current = record.getTable().getReplication();
      next.getPurgeReplicationBuilder()
          .setReplicationId(current.getReplicationId())
          .setGeneration(current.getGeneration())
          .setPeerClusterId(current.getPeerClusterId())
          .addAllPeerAddresses(current.getPeerAddressesList());
    }
    return next;
  }

  /** Returns whether a cluster that the purge must cover is no longer the table's peer. */
  static boolean hasLostPeer(Replication started, Replication current) {
    return started.getReplicationId() != 0
        && !started.getPeerClusterId().equals(current.getPeerClusterId());
  }

  /** Returns whether a new purge would reach a peer that this one must cover, and does not. */
  static boolean needsRestart(Replication started, Replication current) {
    return !hasLostPeer(started, current)
        && (started.getReplicationId() != current.getReplicationId()
            || started.getGeneration() != current.getGeneration());
  }
}
