package io.rowshard.protocol;

/**
 * A stored format, a stored meaning or an outcome that an earlier release lacks. A node always
 * reads it, and produces it only once the {@link ClusterVersion} enables it.
 */
public enum Feature {
  /** A large step of the cluster time waits for an operator's confirmation. */
  TIME_CONFIRMATION(ClusterVersion.V2),
  /** A mutation that reveals or changes existing values needs its own grant. */
  UPDATE_GRANT(ClusterVersion.V2),
  /** After an accepted loss, unknown idempotency keys are refused until the repair ends. */
  REPAIR_PENDING(ClusterVersion.V2),
  /** A declaration of lost replicas stores its report, and the servers that it takes as stopped. */
  DECLARATION_RECORDS(ClusterVersion.V2),
  /** Cell timestamps follow a clock correction, and a compound can keep future ones. */
  CELL_TIMESTAMP_RULE(ClusterVersion.V2),
  /** A purge keeps recent delete markers, and manifests record that. */
  RETAINED_DELETE_MARKERS(ClusterVersion.V2),
  /** An idempotency entry stores its event time. */
  STORED_EVENT_TIMES(ClusterVersion.V2),
  /** Other nodes witness the state with which a server is admitted. */
  ADMISSION_WITNESS(ClusterVersion.V2),
  /** A data directory names the server to which it belongs. */
  DIRECTORY_OWNER(ClusterVersion.V2),
  /** A server's record has its IP address. It is safe to use once all nodes check handshakes. */
  SERVER_IP_ADDRESSES(ClusterVersion.V2),
  /** A run replica overwrites the file of a deleted one, and ends with a descriptor. */
  RECYCLED_RUN_FILES(ClusterVersion.V2),
  /** A run's footer bounds the timestamps of backfilled cells. */
  BACKFILL_BOUNDS(ClusterVersion.V2),
  /** Session checkpoints have format version 4. */
  COMPACT_CHECKPOINTS(ClusterVersion.V2),
  /** A restored table has a minimum timestamp, and its origin can be declared. */
  RESTORE_ORIGIN_RULES(ClusterVersion.V2),
  /** A snapshot records its cluster version, below which no cluster restores its backup. */
  SNAPSHOT_VERSIONS(ClusterVersion.V2),
  /** A range opens before the flush of its replay, and its manifest names the replayed log. */
  OPEN_BEFORE_FLUSH(ClusterVersion.V2),
  /** Owners move files to the holders that the coordinator chooses. */
  FILE_MOVES(ClusterVersion.V2),
  /** One commit splits a range at several keys, and assigns the parts to several servers. */
  MULTIWAY_SPLITS(ClusterVersion.V2),
  /** Without a coordinator, a few servers relay the confirmations of all leases. */
  LEASE_RELAYS(ClusterVersion.V2),
  /** Settings in the metadata override those of the nodes. */
  CLUSTER_SETTINGS(ClusterVersion.V2),
  /** A table's entry has a quota, which servers enforce. */
  QUOTAS(ClusterVersion.V2),
  /** Manifests, cursors, tables and loss bounds record the times that bound a loss. */
  LOSS_TIMES(ClusterVersion.V3),
  /** A table's entry has the time of its creation. */
  TABLE_CREATION_TIMES(ClusterVersion.V3),
  /**
   * A server that is declared as stopped is also reported if an empty directory precedes its own.
   */
  REPLACED_DIRECTORIES(ClusterVersion.V3),
  /** A standby stops applying changes before its replication is deleted. */
  STANDBY_DELETION(ClusterVersion.V3),
  /** A standby stores how its primary's expiry time and cutoffs differ from its own. */
  SOURCE_LAG(ClusterVersion.V3),
  /** A term records from which tick on its readers' positions can be verified. */
  EXACT_POSITIONS(ClusterVersion.V3),
  /** A setback of the clocks is stored, and its expiry pause excludes the earlier cells. */
  STANDSTILL_PAUSES(ClusterVersion.V3),
  /** A table has a role in a pair of clusters, and a standby's redo records hold pages. */
  REPLICATION(ClusterVersion.V2),

  /** Redo records have positions, and manifests list change files. */
  CHANGE_STREAMS(ClusterVersion.V2);

  private final ClusterVersion firstVersion;

  Feature(ClusterVersion firstVersion) {
    this.firstVersion = firstVersion;
  }

  public ClusterVersion getFirstVersion() {
    return firstVersion;
  }
}
