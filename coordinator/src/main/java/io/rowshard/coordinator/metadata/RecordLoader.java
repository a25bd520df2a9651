package io.rowshard.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.RegistrationRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts stored records into {@link FileReferences} and into a {@link Metadata} whose term has not
 * started. A standby's update takes the same path as a load of all records, and decodes only those
 * that differ.
 *
 * <p>Each record counts by itself, so the entries of one update may be from different versions.
 * They must all be from one history, in which an ID names one file or range. An index is unusable
 * after an exception, which a record that refers to a missing one causes too.
 */
final class RecordLoader {
  private RecordLoader() {}

  static FileReferences indexFiles(Map<String, ByteString> entries) {
    FileReferences files = new FileReferences();
    updateFiles(files, EntryChange.compareEntries(Map.of(), entries));
    return files;
  }

  static void updateFiles(FileReferences files, List<EntryChange> changes) {
    for (EntryChange change : changes) {
      if (change.key().startsWith(MetadataKeys.RANGE)) {
        RangeRecord oldRecord = change.decodeOldValue(RangeRecord.parser());
        RangeRecord newRecord = change.decodeNewValue(RangeRecord.parser());
        long rangeId = (change.newValue() == null ? oldRecord : newRecord).getRangeId();
        files.replaceManifest(rangeId, oldRecord.getManifest(), newRecord.getManifest());
      } else if (change.key().startsWith(MetadataKeys.LOG)) {
        files.replaceManifest(
            change.decodeOldValue(LogInfo.parser()).getManifest(),
            change.decodeNewValue(LogInfo.parser()).getManifest());
      }
      files.discardUnreferencedReplicas();
    }
  }

  /** Returns false for the rare changes, of tables and histories, that need a new load. */
  static boolean isIncremental(EntryChange change) {
    String key = change.key();
    if (key.startsWith(MetadataKeys.RANGE) || key.startsWith(MetadataKeys.LOG)) {
      return true;
    }
    if (change.newValue() == null) {
      return false;
    }
    if (key.equals(MetadataKeys.CLUSTER)) {
      ClusterRecord oldRecord = change.decodeOldValue(ClusterRecord.parser());
      ClusterRecord newRecord = change.decodeNewValue(ClusterRecord.parser());
      return oldRecord.getMapVersion() <= newRecord.getMapVersion()
          && oldRecord.getPrunedTables().equals(newRecord.getPrunedTables());
    }
    if (key.startsWith(MetadataKeys.TABLE)) {
      return omitProgress(change.decodeOldValue(TableRecord.parser()))
          .equals(omitProgress(change.decodeNewValue(TableRecord.parser())));
    }
    return key.startsWith(MetadataKeys.SERVER) || key.startsWith(MetadataKeys.REGISTRATION);
  }

  private static TableRecord omitProgress(TableRecord table) {
    return table.toBuilder().clearStandby().build();
  }

  /** Applies {@link #isIncremental incremental} changes, which the file references already have. */
  static void updateMetadata(Metadata metadata, List<EntryChange> changes) {
    Map<String, ByteString> newEntries = new HashMap<>();
    List<Integer> deletedLogIds = new ArrayList<>();
    for (EntryChange change : changes) {
      if (change.newValue() != null) {
        newEntries.put(change.key(), change.newValue());
      } else if (change.key().startsWith(MetadataKeys.LOG)) {
        deletedLogIds.add(change.decodeOldValue(LogInfo.parser()).getLogId());
      } else {
        RangeRecord record = change.decodeOldValue(RangeRecord.parser());
        metadata.unindexRange(requireNonNull(metadata.getRange(record.getRangeId())), record);
        metadata.getMap().removeRoute(record.getRangeId());
      }
    }
    loadRecords(metadata, newEntries);
    deletedLogIds.forEach(logId -> metadata.unindexLog(requireNonNull(metadata.getLog(logId))));
    linkOpenLogs(metadata);
  }

  /**
   * Returns whether the updates have left each range its route. One from mixed versions can replace
   * a range's route with that of its predecessor.
   */
  static boolean hasAllRoutes(Metadata metadata) {
    return metadata.getMap().getRouteCount()
        == metadata.getTables().stream().mapToInt(table -> table.ranges.size()).sum();
  }

  /** Adds or replaces the records of {@code entries}, each after those that it refers to. */
  static void loadRecords(Metadata metadata, Map<String, ByteString> entries) {
    ByteString cluster = entries.get(MetadataKeys.CLUSTER);
    if (cluster != null) {
      metadata.loadCluster(MetadataCodec.decodeCluster(cluster));
    }
    for (ByteString value : MetadataCodec.selectValues(entries, MetadataKeys.SERVER)) {
      metadata.indexServer(MetadataCodec.decode(ServerInfo.parser(), value));
    }
    metadata.getBudget().getServerBudget().setServers(metadata.getMap().getServers());
    for (ByteString value : MetadataCodec.selectValues(entries, MetadataKeys.REGISTRATION)) {
      RegistrationRecord registration = MetadataCodec.decode(RegistrationRecord.parser(), value);
      requireNonNull(metadata.getServer(registration.getServerId())).registration = registration;
    }
    for (ByteString value : MetadataCodec.selectValues(entries, MetadataKeys.LOG)) {
      metadata.indexLog(MetadataCodec.decode(LogInfo.parser(), value));
    }
    for (ByteString value : MetadataCodec.selectValues(entries, MetadataKeys.TABLE)) {
      metadata.indexTable(MetadataCodec.decode(TableRecord.parser(), value));
    }
    loadRanges(metadata, MetadataCodec.selectValues(entries, MetadataKeys.RANGE));
    metadata.takeChangedLogs();
  }

  private static void loadRanges(Metadata metadata, List<ByteString> values) {
    List<RangeRoute> routes = new ArrayList<>();
    for (ByteString value : values) {
      RangeRecord record = MetadataCodec.decode(RangeRecord.parser(), value);
      Range range = metadata.getRange(record.getRangeId());
      boolean hasNewRoute = range == null || range.getEpoch() != record.getEpoch();
      if (range == null) {
        range = metadata.indexRange(record, value);
      } else {
        metadata.reindexRange(range, range.decodeRecord(), record, value);
      }
      if (hasNewRoute && !range.isInSnapshot()) {
        routes.add(Metadata.toRoute(record, range.getOwner()));
      }
    }
    // With one sorted update, the map neither grows nor sorts its index by copying it.
    routes.sort(Comparator.comparingLong(RangeRoute::getMapVersion));
    metadata.getMap().apply(MapUpdate.newBuilder().addAllRoutes(routes).build());
  }

  private static void linkOpenLogs(Metadata metadata) {
    metadata.getServers().forEach(server -> server.log = null);
    metadata.getLogs().stream().filter(log -> !log.isClosed()).forEach(log -> log.server.log = log);
  }
}
