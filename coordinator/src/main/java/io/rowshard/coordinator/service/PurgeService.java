package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.PurgeWait;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finishes purges. Owners rewrite their ranges unasked, and manifests record that. This class waits
 * for them and then runs a {@link FileSweep}. It stores only a purge's success, so a new term
 * repeats the sweep.
 */
public final class PurgeService {
  /** A purge is forgotten when no command has polled it for this long. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** Servers keep a marker for the longest delivery timeout, by their estimates of the time. */
  private static final long MARKER_RETENTION_MILLIS = Limits.MAX_DELIVERY_TIMEOUT_MILLIS + 5_000;

  /** Asks the replication of a primary about the standby's purge. */
  interface StandbyPoller {
    /**
     * Returns a wait, or the standby's part of the result of the purge {@code version}. If that is
     * incomplete, it is from an attempt that followed the tick of {@code requestPosition}.
     */
    PurgeStatus pollStandby(Table table, long version, long requestPosition);
  }

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Function<Address, RpcChannel> channelFactory;
  private final Map<AdminRequest.FinishPurge, Purge> purges = new LinkedHashMap<>();

  public PurgeService(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.channelFactory = channelFactory;
  }

  /** Returns whether {@code command} repeats an earlier one. */
  boolean isPolled(AdminRequest.FinishPurge command) {
    return purges.containsKey(command);
  }

  PurgeStatus pollPurge(
      AdminRequest.FinishPurge command,
      TableCommands tables,
      long timeMillis,
      StandbyPoller standby)
      throws RpcException {
    Purge purge = purges.get(command);
    if (purge == null || purge.needsRestart()) {
      String name = command.getTableName();
      Table table = findPurgeableTable(metadata, name);
      if (table != null) {
        restartIfOutdated(table, tables, timeMillis);
      }
      purge = new Purge(name, table);
      purges.put(command, purge);
    }
    return purge.pollStatus(standby);
  }

  /** Starts a new purge of {@code table} if that would erase more than its latest one. */
  private static void restartIfOutdated(Table table, TableCommands tables, long timeMillis)
      throws RpcException {
    String name = table.getInfo().getName();
    TableCommands.requireValid(
        table.getInfo().getPurgeVersion() > 0, "no purge of table '" + name + "' has been started");
    if (!table.record.getPurgeUnfinished()) {
      // The caller's own start may have failed, and a finished purge omits later deletes.
      tables.startPurge(name, Long.MAX_VALUE, timeMillis);
      return;
    }
    Replication started = table.record.getPurgeReplication();
    Replication current = table.getInfo().getReplication();
    if (PurgePeers.hasLostPeer(started, current)) {
      return; // A new purge would omit that cluster.
    }
    boolean hasExpiryCaughtUp =
        table.record.getPurgePrecedesExpiry() && !tables.isExpiryLate(table.getInfo(), timeMillis);
    long markersExpiryMillis = findMarkersExpiryMillis(table);
    boolean haveMarkersExpired = markersExpiryMillis != 0 && markersExpiryMillis <= timeMillis;
    boolean hasDeletionEnded =
        FamilyDeletions.hasChangedSince(table.getInfo(), table.getInfo().getPurgeVersion())
            && FamilyDeletions.listPendingFamilies(table.getInfo()).isEmpty();
    if (hasExpiryCaughtUp
        || haveMarkersExpired
        || hasDeletionEnded
        || PurgePeers.needsRestart(started, current)) {
      boolean followsMarkers = haveMarkersExpired || table.record.getPurgeFollowsMarkers();
      tables.startPurge(name, Long.MAX_VALUE, timeMillis, followsMarkers);
    }
  }

  /**
   * Returns when the delete markers that the table's latest purge has kept may be dropped. It is 0
   * if ranges remain to be rewritten, or no marker precedes the purge.
   */
  private static long findMarkersExpiryMillis(Table table) {
    long purgeVersion = table.getInfo().getPurgeVersion();
    if (table.record.getPurgeFollowsMarkers()
        || table.ranges.stream().anyMatch(range -> range.getPurgedVersion() < purgeVersion)) {
      return 0;
    }
    return findRetainedMarkersExpiryMillis(table);
  }

  private static long findRetainedMarkersExpiryMillis(Table table) {
    long markerMillis =
        table.ranges.stream()
            .mapToLong(range -> range.decodeRecord().getManifest().getRetainedMarkerMillis())
            .reduce(0, Math::max);
    return markerMillis == 0 ? 0 : markerMillis + MARKER_RETENTION_MILLIS;
  }

  /** Returns the table {@code name}, or null if it has been dropped. */
  static @Nullable Table findPurgeableTable(Metadata metadata, String name) throws RpcException {
    Table table = metadata.getTable(name);
    if (table == null && !metadata.wasTableDropped(name)) {
      throw new RpcException(
          Code.NOT_FOUND,
          "table '" + name + "' does not exist, and is not among the dropped tables");
    }
    return table;
  }

  /** Call this at each tick. */
  public void advancePurges() {
    purges
        .values()
        .removeIf(purge -> loop.getMonotonicNanos() - purge.pollNanos > IDLE_TIMEOUT_NANOS);
    purges.values().forEach(Purge::advancePurge);
  }

  /** One client's wait for the purge of a table, and of all dropped ones with its name. */
  private final class Purge {
    private final String tableName;
    private final @Nullable Table table;
    private final long version;
    private final boolean precedesExpiry;
    private final boolean followsMarkers;
    private final Replication replication;
    private final PurgeStatus.Builder result = PurgeStatus.newBuilder();
    private @Nullable FileSweep sweep;
    private @Nullable PurgeWait wait =
        PurgeWait.newBuilder().setReason("the purge has just started").build();
    private long pollNanos = loop.getMonotonicNanos();
    private long requestPosition;

    private Purge(String tableName, @Nullable Table table) {
      this.tableName = tableName;
      this.table = table;
      version = table == null ? Long.MAX_VALUE : table.getInfo().getPurgeVersion();
      precedesExpiry = table != null && table.record.getPurgePrecedesExpiry();
      followsMarkers = table != null && table.record.getPurgeFollowsMarkers();
      replication =
          table == null ? Replication.getDefaultInstance() : table.record.getPurgeReplication();
    }

    private boolean needsRestart() {
      return table != null
          && PurgePeers.needsRestart(replication, table.getInfo().getReplication());
    }

    private PurgeStatus pollStatus(StandbyPoller standby) {
      pollNanos = loop.getMonotonicNanos();
      if (wait != null) {
        return PurgeStatus.newBuilder()
            .setWait(canWriteFiles() ? wait : describeOutage(wait))
            .build();
      }
      if (table == null) {
        return result.build();
      }
      PurgeStatus peer = pollPeer(table, standby);
      if (peer.hasWait()) {
        return peer;
      }
      PurgeStatus.Builder status = result.clone().mergeFrom(peer);
      status.addAllPendingFamilyNames(FamilyDeletions.listPendingFamilies(table.getInfo()));
      status.setPrecedesFamilyDeletion(
          status.getPendingFamilyNamesCount() > 0
              || FamilyDeletions.hasChangedSince(table.getInfo(), version));
      if (peer.getStandbyIncomplete() || status.getPrecedesFamilyDeletion()) {
        status.setPrecedesExpiry(true);
      } else if (result.getSnapshotNamesCount() == 0
          && result.getUnreachableServersCount() == 0
          && result.getMarkersExpiryMillis() == 0
          && !table.getInfo().getDropped()
          && table.getInfo().getPurgeVersion() == version) {
        metadata.markPurgeFinished(table);
      }
      return status.build();
    }

    private PurgeStatus pollPeer(Table table, StandbyPoller standby) {
      if (PurgePeers.hasLostPeer(replication, table.getInfo().getReplication())) {
        return PurgeStatus.newBuilder()
            .setStandbyIncomplete(true)
            .addAllFormerPeerAddresses(replication.getPeerAddressesList())
            .build();
      }
      if (!ReplicationRoles.isSource(table.getInfo())) {
        return PurgeStatus.getDefaultInstance();
      }
      if (requestPosition == 0) {
        requestPosition = metadata.advanceTick();
      }
      return standby.pollStandby(table, version, requestPosition);
    }

    private void advancePurge() {
      if (wait == null) {
        return;
      }
      if (sweep == null || sweep.isObsolete()) {
        wait = table == null ? null : findUnpurgedRanges(table);
        if (wait != null) {
          return;
        }
        result.setMarkersExpiryMillis(
            table == null || followsMarkers ? 0 : findRetainedMarkersExpiryMillis(table));
        result.setPrecedesExpiry(
            result.getMarkersExpiryMillis() != 0
                || (precedesExpiry && table != null && mayHaveExpiringData(table)));
        // The sweep may spare the files of a snapshot that is deleted after its start.
        result.clearSnapshotNames().addAllSnapshotNames(listSnapshotNames());
        result.clearUnknownOriginTableNames().addAllUnknownOriginTableNames(listUnknownOrigins());
        sweep = new FileSweep(loop, metadata, committer, channelFactory);
      }
      wait = sweep.advanceSweep();
      if (wait == null) {
        metadata.getServers().stream()
            .filter(server -> server.log == null)
            .forEach(this::reportUnsweptServer);
      }
    }

    private @Nullable PurgeWait findUnpurgedRanges(Table table) {
      List<Range> ranges =
          table.ranges.stream().filter(range -> range.getPurgedVersion() < version).toList();
      if (ranges.isEmpty()) {
        return null;
      }
      String reason =
          "%d of %d ranges are not rewritten yet, such as range %d on server %s"
              .formatted(
                  ranges.size(),
                  table.ranges.size(),
                  ranges.get(0).id,
                  ranges.get(0).getOwner().server);
      return PurgeWait.newBuilder()
          .setReason(reason)
          .setProgressing(ranges.stream().anyMatch(PurgeService::isOwnerPurging))
          .build();
    }

    private List<String> listSnapshotNames() {
      return metadata.getSnapshots().stream()
          .filter(snapshot -> snapshot.tables().stream().anyMatch(this::isUnpurgedCopy))
          .map(Snapshot::getName)
          .toList();
    }

    /** Returns the names of the tables whose unknown origin relates a snapshot to this purge. */
    private List<String> listUnknownOrigins() {
      return metadata.getSnapshots().stream()
          .flatMap(snapshot -> snapshot.tables().stream())
          .filter(copy -> isUnpurgedCopy(copy) && !copy.getInfo().getName().equals(tableName))
          .flatMap(this::streamUnknownOrigins)
          .map(TableInfo::getName)
          .distinct()
          .toList();
    }

    private Stream<TableInfo> streamUnknownOrigins(Table copy) {
      return (table == null ? Stream.of(copy) : Stream.of(table, copy))
          .map(Table::getInfo)
          .filter(TableOrigins::hasUnknownOrigin);
    }

    private boolean isUnpurgedCopy(Table copy) {
      boolean hasSameOrigin =
          copy.getInfo().getName().equals(tableName)
              || copy.getInfo().getOriginName().equals(tableName)
              || (table != null && copy.isRelatedTo(table))
              || streamUnknownOrigins(copy).findAny().isPresent();
      long purgedVersion = copy.record.getSnapshot().getPurgedVersion();
      return copy.wasRestoredAs(tableName)
          || (hasSameOrigin && purgedVersion < version)
          || purgedVersion
              < metadata.findDropVersion(tableName, TableOrigins.getOriginName(copy.getInfo()));
    }

    private void reportUnsweptServer(Server server) {
      if (isRemoved(server)) {
        result.addRemovedServers(server.info.getClientAddress());
      } else {
        result.addUnreachableServers(server.info.getClientAddress());
      }
    }
  }

  /** Returns the servers that no sweep reaches, and whose disks an operator must erase. */
  List<String> listRemovedServers() {
    return metadata.getServers().stream()
        .filter(server -> server.log == null && isRemoved(server))
        .map(server -> server.info.getClientAddress())
        .toList();
  }

  private static boolean isRemoved(Server server) {
    return server.info.getDeclaredLost()
        || server.info.getState() == ServerInfo.State.DECOMMISSIONED;
  }

  /** Call this once the ranges are rewritten, so that all earlier idempotency keys are in runs. */
  private static boolean mayHaveExpiringData(Table table) {
    return table.getInfo().getOptions().getTimeToLiveMillis() > 0
        || table.ranges.stream()
            .flatMap(range -> Manifests.listRuns(range.decodeRecord().getManifest()).stream())
            .anyMatch(Manifests::mayHaveIdempotencyKeys);
  }

  private static boolean isOwnerPurging(Range range) {
    Server owner = range.getOwner().server;
    return owner.canMakeProgress() && owner.contact.getHeartbeat().getPurging();
  }

  /** Names the servers without which {@code wait} cannot end. */
  private PurgeWait describeOutage(PurgeWait wait) {
    List<String> addresses =
        metadata.getServers().stream()
            .filter(server -> !server.isResponsive() && !server.isLeaving())
            .map(server -> server.info.getClientAddress())
            .toList();
    return PurgeWait.newBuilder()
        .setReason(
            "%s; writes need %d machines, and the servers %s are unreachable"
                .formatted(wait.getReason(), Server.MIN_MACHINE_COUNT, addresses))
        .build();
  }

  private boolean canWriteFiles() {
    List<Server> servers =
        metadata.getServers().stream()
            .filter(server -> server.isResponsive() && !server.isLeaving())
            .toList();
    return Server.countMachines(servers) >= Server.MIN_MACHINE_COUNT;
  }
}
