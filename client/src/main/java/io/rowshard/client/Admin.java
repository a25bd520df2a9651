package io.rowshard.client;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Administers tables, ranges and servers. Thread-safe. Each call retries until {@code
 * deliveryTimeout} and then throws {@link RowshardException}. A call that has timed out may still
 * take effect.
 *
 * <p>A change of a table returns only when it holds for every read and write that starts
 * afterwards, from any client.
 */
public interface Admin {
  /** At the load of a typical fleet, this retention needs no merge of change files. */
  Duration DEFAULT_STREAM_RETENTION = Duration.ofMillis(Limits.DEFAULT_STREAM_RETENTION_MILLIS);

  /** Creates a table with {@link TableOptions#DEFAULT}. */
  default void createTable(String table, List<byte[]> splitKeys) {
    createTable(table, splitKeys, TableOptions.DEFAULT);
  }

  /**
   * Creates a table with one range more than {@code splitKeys}, and returns when every range
   * accepts writes. Fails with {@link ErrorCode#TABLE_EXISTS} if another call created it.
   */
  void createTable(String table, List<byte[]> splitKeys, TableOptions options);

  /**
   * Replaces a table's options, and returns once its standby, if any, has them too. If the standby
   * does not follow, the change takes effect in this cluster, and the call fails with {@link
   * ErrorCode#TIMEOUT}.
   */
  void alterTable(String table, TableOptions options);

  /**
   * Replaces a table's options if they are still {@code expectedOptions}. Fails with {@link
   * ErrorCode#INVALID_ARGUMENT} if they are neither those nor {@code options}.
   */
  void alterTable(String table, TableOptions expectedOptions, TableOptions options);

  /**
   * Names the first table in the chain of restores that led to {@code table}, if the restoring
   * release did not record it. Until then, purges relate {@code table} to every other table. This
   * also applies to its copies in snapshots, and may be repeated with another name.
   */
  void declareTableOrigin(String table, String origin);

  /** Enables a change stream with {@link #DEFAULT_STREAM_RETENTION}, unless the table has one. */
  void enableChangeStream(String table);

  /**
   * Records every write to {@code table} that is issued after this call, and keeps it for {@code
   * retention}, from 1 second to 24 hours. If the table has a stream, only its retention changes.
   */
  void enableChangeStream(String table, Duration retention);

  /** Ends the table's change stream and deletes its changes. Its cursors become invalid. */
  void disableChangeStream(String table);

  /**
   * Limits the writes to {@code table} in the whole cluster, or replaces its limit. Faster writers
   * wait in {@link RowshardClient#write}. Needs role admin.
   */
  void setQuota(String table, Quota quota);

  /** Removes the table's quota, if it has one. Needs role admin. */
  void deleteQuota(String table);

  /** Returns the quotas by table name, in name order. It is as current as {@link #listTables}. */
  Map<String, Quota> listQuotas();

  /**
   * Creates {@code table} as a standby of the table with that name in another cluster. It returns
   * once the copy has started.
   *
   * @param sourceServers comma-separated client addresses of that cluster, as this one's nodes
   *     reach it
   */
  void createReplication(String table, String sourceServers);

  /** Returns an empty result if {@code table} has no replication. */
  Optional<ReplicationStatus> getReplicationStatus(String table);

  /**
   * Makes the standby {@code table} the primary, and its primary the standby. No write is lost, and
   * both refuse writes for a few seconds. It has no effect on a primary.
   */
  ReplicationStatus switchOverToStandby(String table);

  /**
   * Makes the standby {@code table} the primary without waiting for the present one, which is
   * fenced when it next reaches this cluster. Writes from {@link ReplicationStatus#lossWindowStart}
   * on may be lost. It has no effect on a primary.
   */
  ReplicationStatus promoteStandby(String table);

  /**
   * Compares the standby {@code table} with its primary while writes continue. Each page is
   * compared at one position of the primary, and has the delivery timeout for itself.
   */
  ReplicationVerification verifyReplication(String table);

  /**
   * Makes the fenced former primary {@code table} a standby of its successor, which copies all its
   * rows again. It returns once that copy has started.
   *
   * @return the name of a new snapshot of the fenced table, which has its unreplicated writes
   */
  String rejoinReplication(String table);

  /**
   * Ends this side of the replication of {@code table}, which keeps its data and takes writes.
   *
   * @param force needed if both clusters could then take writes
   */
  void deleteReplication(String table, boolean force);

  /** Deletes a table and its data. */
  void dropTable(String table);

  /**
   * Returns all tables in name order, with every change that has returned to any client. Like a
   * read, it needs three machines.
   */
  List<TableDescription> listTables();

  /** Returns a table's ranges in key order. */
  List<RangeLocation> listRanges(String table);

  /** Like {@link #listRanges}, with each range's ID, load and size. Needs role admin. */
  List<RangeDescription> describeRanges(String table);

  /** Returns when the table's memtables are flushed and its due compactions are done. */
  void flushTable(String table);

  /**
   * Returns when no file of any server holds data of {@code table} that was deleted, overwritten or
   * expired before this call. The table may have been dropped. This rewrites all its rows. Rows
   * without a cell keep their idempotency keys as hashes, so a replay to such a row is still a
   * duplicate, but its result has no values.
   *
   * <p>Earlier results in the idempotency keys of existing rows remain until a purge after their
   * retention. Row keys remain in range bounds and text logs. {@code docs/operations/backup.md}
   * lists all that remains.
   *
   * <p>It is {@link #startPurge} followed by {@link #finishPurge}.
   */
  default PurgeResult purgeTable(String table) {
    startPurge(table);
    return finishPurge(table, progress -> {});
  }

  /** Starts to rewrite the ranges of {@code table}, which continues without this client. */
  void startPurge(String table);

  /**
   * Waits for the table's latest {@link #startPurge}, and then has all servers delete their
   * obsolete files. It does not time out while ranges are being rewritten, and may be repeated. If
   * an earlier call has already succeeded for that purge, this one starts another.
   *
   * <p>Fails with {@link ErrorCode#PURGE_INCOMPLETE}, after all else is purged, if a snapshot or an
   * unreachable server of either cluster may hold the data, or if the table's replication has ended
   * since the purge began.
   *
   * @param progressListener is told every 2 s, on the calling thread, what the purge waits for
   */
  PurgeResult finishPurge(String table, Consumer<String> progressListener);

  /**
   * Takes a snapshot of {@code tables}, with their idempotency keys and options. It has every write
   * that was saved before this call, and with any write all that were saved before that one was
   * issued. It shares the tables' files, and stays until {@link #deleteSnapshot}. Fails with {@link
   * ErrorCode#SNAPSHOT_EXISTS} if another call created it.
   */
  void createSnapshot(String snapshot, List<String> tables);

  /**
   * Creates {@code newTable}, without grants, from a snapshot's copy of {@code table}, and returns
   * when every range accepts writes. Cells and idempotency keys have the lifetime that remained at
   * the snapshot. Fails with {@link ErrorCode#INVALID_ARGUMENT} if that copy has lost runs, or if
   * its time is over 5 s ahead of the cluster's.
   */
  default void restoreSnapshot(String snapshot, String table, String newTable) {
    restoreSnapshot(snapshot, table, newTable, Set.of());
  }

  /** Like the other overload, but accepts the snapshots that {@code options} permit. */
  void restoreSnapshot(String snapshot, String table, String newTable, Set<RestoreOption> options);

  /** Restores with {@link RestoreOption#ALLOW_DAMAGED}. */
  default void restoreDamagedSnapshot(String snapshot, String table, String newTable) {
    restoreSnapshot(snapshot, table, newTable, Set.of(RestoreOption.ALLOW_DAMAGED));
  }

  /** Returns all snapshots in name order. */
  List<SnapshotDescription> listSnapshots();

  /** Deletes a snapshot, and the files that only it uses. Tables restored from it remain. */
  void deleteSnapshot(String snapshot);

  /**
   * Adds {@code permissions} on {@code table} to the client certificate named {@code identity}. It
   * waits for a standby as {@link #alterTable} does.
   */
  void grant(String table, String identity, Set<Permission> permissions);

  /**
   * Removes {@code permissions} on {@code table} from {@code identity}. It waits for a standby as
   * {@link #alterTable} does, and likewise for a former primary.
   */
  void revoke(String table, String identity, Set<Permission> permissions);

  /**
   * Splits the range that contains {@code splitKey}, so that a range starts at that key. No merge
   * removes this bound.
   */
  void splitRange(String table, byte[] splitKey);

  /** Moves the range that contains {@code rowKey} to the server at {@code serverAddress}. */
  void moveRange(String table, byte[] rowKey, String serverAddress);

  /** Moves all ranges off a server and assigns it no more, for example before a restart. */
  void drainServer(String serverAddress);

  /**
   * Drains servers that will stop together. Fails with {@link ErrorCode#INVALID_ARGUMENT} and
   * drains none, unless they are on one machine, or else in one rack while two other racks are in
   * service and no server of another rack is drained.
   */
  void drainServers(String... serverAddresses);

  /**
   * Lets a drained server take ranges again, and waits until it has about its share. It does not
   * wait if the server is stopped, its disk is full, or balancing is off.
   */
  void undrainServer(String serverAddress);

  /** Like {@link #undrainServer}, for several servers at once. */
  void undrainServers(String... serverAddresses);

  /** Moves all ranges and all replicas off a server, so that it can be removed permanently. */
  void decommissionServer(String serverAddress);

  /**
   * Returns once one machine can be taken away: checks that began after this call have verified
   * three replicas of every log segment and replicated run and nine shards of every erasure-coded
   * run, and all coordinators replicate the metadata.
   */
  void waitUntilReplicated();

  /**
   * Confirms that the machines' clocks are correct, after a long outage of all nodes or a rejected
   * forward step. Cells whose time to live has ended then expire permanently, and requests stop
   * failing with {@link ErrorCode#TIME_UNCONFIRMED}. The gap adds nothing to the age of idempotency
   * keys, and a rejected step adds nothing to the age of cells. Without a gap, this has no effect.
   */
  void confirmTime();

  /** Like {@link #confirmTime}, but a rejected step counts as age of the cells. */
  void confirmTimeAndDiscardStep();

  /**
   * Returns the ranges that depend on the replicas that {@link #declareReplicasLost} would abandon.
   * The report's window holds the saved writes that may then be lost undetected.
   */
  LossReport previewReplicaLoss(String... serverAddresses);

  /**
   * Stops recoveries from waiting for the replicas that a running server lacks, and for all
   * replicas of a server that does not respond. The newest writes are lost if the other replicas
   * are old or damaged too. Fails with {@link ErrorCode#INVALID_ARGUMENT} if the silent servers may
   * be a majority, which needs {@link #declareStoppedMachinesLost}.
   */
  void declareReplicasLost(String... serverAddresses);

  /**
   * Like {@link #declareReplicasLost}, and asserts that no silent server that is declared lost is
   * running. A majority that is only cut off goes on acknowledging writes, which are lost.
   */
  void declareStoppedMachinesLost(String... serverAddresses);

  /**
   * Returns the ranges that have saved writes of which no replica is left, and their times. It
   * omits logs whose recovery waits for replicas, and those that {@code getUndecidedLogCount()}
   * counts.
   */
  LossReport findDataLoss();

  /**
   * Opens the ranges in a result of {@link #findDataLoss} without their lost writes, permanently.
   * Fails with {@link ErrorCode#INVALID_ARGUMENT} if the loss has changed since.
   */
  void acceptDataLoss(LossReport report);

  /**
   * Returns the last 32 reports, oldest first, of accepted losses and of declarations that may have
   * lost writes undetected. Only the latter have {@code getDeclaredServersList()}.
   */
  List<LossReport> listLosses();

  /** Returns the accepted losses among {@link #listLosses}. */
  List<LossReport> listAcceptedLosses();

  /**
   * Returns the tables that fail writes with {@link ErrorCode#REPAIR_PENDING}, and the servers that
   * keep their files because they returned after {@link #declareStoppedMachinesLost}.
   */
  PendingRepairs listPendingRepairs();

  /**
   * Asserts that the tables in a result of {@link #listPendingRepairs}, or in a part of it, are
   * repaired, so that they accept unknown idempotency keys without an event time again. Lets its
   * servers delete their retained files. A loss that was accepted since stays pending.
   */
  void finishRepair(PendingRepairs repairs);

  /** Finishes all pending repairs. */
  default void finishRepair() {
    finishRepair(listPendingRepairs());
  }

  /**
   * Overrides settings of all nodes until they are unset, such as {@code balancing=false}. If a
   * name or a value is invalid, nothing changes. Returns once the change is durable; each server
   * applies it at its next contact with the coordinator.
   */
  void setSettings(Map<String, String> values);

  /** Returns every node to its own value of the named settings. */
  void unsetSettings(Set<String> names);

  /** Returns the settings that override those of the nodes, by name. */
  default Map<String, String> listSettings() {
    return getClusterStatus().getSettingsMap();
  }

  /** Returns the active coordinator's view of servers, tables and ranges. */
  ClusterStatus getClusterStatus();

  /** Returns the cluster version, and what prevents {@link #finalizeUpgrade}. */
  UpgradeStatus getUpgradeStatus();

  /**
   * Enables the formats and features of the nodes' release, permanently, and returns once every
   * server uses them. Fails with {@link ErrorCode#INVALID_ARGUMENT}, and changes nothing, while a
   * node runs an older release or a coordinator is down. Each call then also moves the HBase
   * descriptors from before release 0.2.0 into their tables.
   */
  void finalizeUpgrade();

  /** Returns the metrics of every reachable server and coordinator. */
  List<NodeMetrics> getNodeMetrics();
}
