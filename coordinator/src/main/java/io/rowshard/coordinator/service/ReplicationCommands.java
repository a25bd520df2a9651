package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the commands on replications, and runs a {@link ReplicationLink} for each. */
final class ReplicationCommands {
  /** A started command. */
  interface Wait {
    /** Advances the command, and returns what it still waits for, or null if it is complete. */
    @Nullable String advanceCommand() throws RpcException;
  }

  private final ReplicationContext context;
  private final Metadata metadata;
  private final Map<Table, ReplicationLink> links = new LinkedHashMap<>();

  ReplicationCommands(ReplicationContext context) {
    this.context = context;
    metadata = context.metadata();
    metadata.getTables().stream()
        .filter(table -> table.getInfo().hasReplication())
        .forEach(this::addLink);
  }

  private void addLink(Table table) {
    ReplicationLink replaced = links.put(table, new ReplicationLink(context, table));
    if (replaced != null) {
      replaced.close();
    }
  }

  private @Nullable ReplicationLink findLink(Table table) {
    ReplicationLink link = links.get(table);
    return link != null && link.isCurrent() ? link : null;
  }

  /** Call this at each tick. */
  void advanceLinks() {
    for (Table table : List.copyOf(links.keySet())) {
      ReplicationLink link = findLink(table);
      if (link == null) {
        requireNonNull(links.remove(table)).close();
      } else {
        link.runDueRound();
      }
    }
  }

  /** Returns a report of each table that has a replication. */
  List<ReplicationReport> listReports() {
    return links.keySet().stream()
        .filter(table -> findLink(table) != null)
        .map(table -> buildReport(table, false))
        .toList();
  }

  ReplicationReport buildReport(ReplicationCommand command) {
    ReplicationCommand.Describe describe = command.getDescribe();
    ReplicationReport report =
        buildReport(metadata.getTable(command.getTableName()), describe.getIncludesSplitKeys());
    return describe.hasHistoryPosition()
        ? report.toBuilder()
            .addAllTickTerms(metadata.getTickTerms().listTermsFrom(describe.getHistoryPosition()))
            .build()
        : report;
  }

  /** Returns a wait until the peer of {@code table}, if any, enforces its current options. */
  Wait awaitMirror(Table table, boolean isRevocation) {
    long mapVersion = table.getInfo().getMapVersion();
    return () -> {
      ReplicationLink link = findLink(table);
      return link == null ? null : link.findMirrorWait(mapVersion, isRevocation);
    };
  }

  /** See {@link PurgeService.StandbyPoller}. */
  PurgeStatus pollStandbyPurge(Table table, long version, long requestPosition) {
    return requireNonNull(findLink(table)).pollStandbyPurge(version, requestPosition);
  }

  private ReplicationReport buildReport(@Nullable Table table, boolean includesSplitKeys) {
    ReplicationReport.Builder report =
        ReplicationReport.newBuilder()
            .setClusterId(metadata.getClusterId())
            .addAllAddresses(context.listAddresses())
            .setServerCount(context.listActiveServers().size())
            .setTimeMillis(context.getTimeMillis())
            .setExpiryTimeMillis(metadata.getExpiryTimeMillis())
            .setEndPosition(Positions.getTickStart(metadata.getTick() + 1));
    if (table == null) {
      return report.build();
    }
    TableInfo info = table.getInfo();
    report
        .setTable(info)
        .setStandby(table.record.getStandby())
        .setDrained(
            ReplicationRoles.hasRole(info, Role.DRAINING, Role.FENCED)
                && findEnforcementWait(table) == null)
        .addAllSplitKeys(
            includesSplitKeys ? ConditionalTableChanges.listSplitKeys(table) : List.of());
    if (includesSplitKeys) {
      long cutoffMillis = TableExpiry.computeKeyCutoffMillis(info, metadata.getExpiryTimeMillis());
      table.ranges.stream()
          .map(Range::getLossBound)
          .filter(bound -> bound.getEventTimeMillis() > cutoffMillis)
          .reduce(LossBounds::mergeBounds)
          .ifPresent(report::setKeyLoss);
      if (report.hasKeyLoss()) {
        for (Range range : sortRanges(table)) {
          long eventTimeMillis = range.getLossBound().getEventTimeMillis();
          report.addLostEventTimesMillis(eventTimeMillis > cutoffMillis ? eventTimeMillis : 0);
        }
      }
    }
    ReplicationLink link = findLink(table);
    if (link != null) {
      link.addToReport(report);
    }
    return report.build();
  }

  private static List<Range> sortRanges(Table table) {
    Map<ByteString, Range> rangesByStartKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    table.ranges.forEach(range -> rangesByStartKey.put(range.decodeRecord().getStartKey(), range));
    return List.copyOf(rangesByStartKey.values());
  }

  /** Release 0.3.0 reports only one bound for all ranges. */
  private static long getLostEventTimeMillis(ReplicationReport source, int rangeIndex) {
    return source.getLostEventTimesMillisCount() == 0
        ? source.getKeyLoss().getEventTimeMillis()
        : source.getLostEventTimesMillis(rangeIndex);
  }

  private @Nullable String findEnforcementWait(Table table) {
    return TableChangeEnforcer.findWaitReason(metadata, table.getInfo().getMapVersion());
  }

  Wait startCommand(ReplicationCommand command, long baseVersion) throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.REPLICATION);
    String name = command.getTableName();
    return switch (command.getStepCase()) {
      case CREATE -> new Creation(name, command.getCreate(), baseVersion)::advanceCreation;
      case ATTACH -> attachStandby(getTable(name), command.getAttach(), baseVersion);
      case DESCRIBE -> recordCaller(metadata.getTable(name), command.getDescribe().getCaller());
      case PROMOTE ->
          new Promotion(getTable(name), command.getPromote().getForce(), baseVersion)
              ::advancePromotion;
      case DELETE -> deleteReplication(getTable(name), command.getDelete().getForce(), baseVersion);
      case STEP_NOT_SET ->
          throw new RpcException(
              Code.INVALID_ARGUMENT, "the replication command has no known step");
    };
  }

  private Wait recordCaller(@Nullable Table table, ReplicationCommand.Attach caller)
      throws RpcException {
    ReplicationLink link = table == null ? null : findLink(table);
    if (link != null && caller.getAddressesCount() > 0) {
      parseAddresses(caller.getAddressesList());
      link.recordCaller(caller);
    }
    return () -> null;
  }

  private Table getTable(String name) throws RpcException {
    Table table = metadata.getTable(name);
    if (table == null) {
      throw new RpcException(Code.NOT_FOUND, "table '" + name + "' does not exist");
    }
    return table;
  }

  private static List<Address> parseAddresses(List<String> addresses) throws RpcException {
    TableCommands.requireValid(!addresses.isEmpty(), "the other cluster's addresses are empty");
    try {
      return addresses.stream().map(Address::parse).toList();
    } catch (IllegalArgumentException e) {
      throw new RpcException(Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e);
    }
  }

  private static void requireNoReplication(TableInfo source) throws RpcException {
    TableCommands.requireValid(
        !source.hasReplication(),
        "table '%s' of the source is already replicated with the cluster at %s, as %s"
            .formatted(
                source.getName(),
                String.join(",", source.getReplication().getPeerAddressesList()),
                source.getReplication().getRole()));
  }

  private Wait attachStandby(Table table, ReplicationCommand.Attach command, long baseVersion)
      throws RpcException {
    TableCommands.requireValid(
        command.getReplicationId() != 0 && !command.getClusterId().isEmpty(),
        "replication_id and cluster_id must be set");
    List<Address> addresses = parseAddresses(command.getAddressesList());
    if (table.getInfo().getReplication().getReplicationId() != command.getReplicationId()) {
      requireNoReplication(table.getInfo());
      TableCommands.requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
      TableInfo.Builder info =
          table.getInfo().toBuilder().setChangeStream(context.requireStream(table.getInfo()));
      info.getReplicationBuilder()
          .setReplicationId(command.getReplicationId())
          .setRole(Role.PRIMARY)
          .setAttached(true)
          .setKnownLossNumber(table.findLastLossNumber())
          .setPeerClusterId(command.getClusterId())
          .addAllPeerAddresses(Lists.transform(addresses, Address::toString));
      addLink(metadata.putTable(table.record.toBuilder().clearStandby().setTable(info)));
    }
    return () -> null;
  }

  private Wait deleteReplication(Table table, boolean isForced, long baseVersion)
      throws RpcException {
    TableInfo info = table.getInfo();
    ReplicationLink link = findLink(table);
    if (link != null) {
      TableCommands.requireUnchanged(info.getMapVersion(), baseVersion);
      if (!isForced && ReplicationRoles.isReadOnly(info)) {
        throw new RpcException(
            Code.INVALID_ARGUMENT,
            ReplicationRoles.describeReadOnly(info)
                + "; without its replication it takes writes, also if it is incomplete, so use --force or drop it");
      }
      TableCommands.requireValid(
          isForced || !link.mayHaveActivePredecessor(),
          "the former primary is not known to be fenced, and would take writes if it returned; use --force if it is gone for good");
    }
    return () -> {
      String waitReason = link != null && link.isCurrent() ? link.deleteReplication() : null;
      return waitReason != null ? waitReason : findEnforcementWait(table);
    };
  }

  /** Reads the source, creates the table, and waits until it is open and the source knows it. */
  private final class Creation {
    private final String name;
    private final ReplicationCommand.Create command;
    private final long baseVersion;
    private final List<Address> addresses;
    private final PeerCluster source = new PeerCluster(context.loop(), context.network(), "");
    private @Nullable CompletableFuture<ReplicationReport> read;
    private @Nullable ReplicationReport report;
    private @Nullable IOException failure;
    private long retryNanos;

    Creation(String name, ReplicationCommand.Create command, long baseVersion) throws RpcException {
      TableCommands.requireValid(command.getToken() != 0, "token must not be 0");
      this.name = name;
      this.command = command;
      this.baseVersion = baseVersion;
      addresses = parseAddresses(command.getSourceAddressesList());
      source.addAliases(addresses);
    }

    @Nullable String advanceCreation() throws RpcException {
      Table table = context.tables().findCreatedTable(name, command.getToken());
      if (table == null && report == null) {
        return readSource();
      }
      table = table != null ? table : createStandby(requireNonNull(report));
      ReplicationLink link = findLink(table);
      if (link != null && !table.getInfo().getReplication().getAttached()) {
        return link.findPeerProblem();
      }
      return table.openingRangeCount > 0
          ? table.openingRangeCount + " ranges of the standby are not open yet"
          : findEnforcementWait(table);
    }

    private String readSource() throws RpcException {
      Code code = failure == null ? Code.UNAVAILABLE : RpcException.getCode(failure);
      String reason =
          "the source at %s %s"
              .formatted(
                  addresses,
                  failure == null ? "has not answered yet" : "fails: " + failure.getMessage());
      if (code == Code.INVALID_ARGUMENT
          || code == Code.PERMISSION_DENIED
          || code == Code.UNSUPPORTED) {
        throw new RpcException(Code.INVALID_ARGUMENT, reason);
      }
      if ((read == null || read.isDone()) && context.loop().getMonotonicNanos() >= retryNanos) {
        retryNanos = context.loop().getMonotonicNanos() + MILLISECONDS.toNanos(200);
        read =
            source.describeTable(
                Lists.transform(addresses, Address::toString),
                name,
                ReplicationCommand.Describe.newBuilder().setIncludesSplitKeys(true));
        context
            .loop()
            .observe(
                read,
                answer -> {
                  report = answer;
                  source.close();
                },
                cause -> failure = cause);
      }
      return reason;
    }

    private Table createStandby(ReplicationReport source) throws RpcException {
      TableCommands.requireValid(
          !source.getClusterId().equals(metadata.getClusterId()),
          "the source at %s is this cluster".formatted(addresses));
      TableCommands.requireValid(
          source.hasTable(), "the source at %s has no table '%s'".formatted(addresses, name));
      TableInfo primary = source.getTable();
      if (primary.getReplication().getPeerClusterId().equals(metadata.getClusterId())
          && ReplicationRoles.hasRole(primary, Role.PRIMARY)) {
        throw new RpcException(
            Code.UNAVAILABLE, "the source has not learned yet that its former standby was dropped");
      }
      requireNoReplication(primary);
      TableCommands.requireValid(
          !LossBounds.isUnrepaired(source.getKeyLoss(), primary),
          "table '%s' of the source awaits the repair of a loss; run 'finish-repair' there first"
              .formatted(name));
      parseAddresses(source.getAddressesList());
      // Each server gets about as many ranges as one of the source has.
      int stride =
          IntMath.divide(
              Math.max(1, source.getServerCount()),
              Math.max(1, context.listActiveServers().size()),
              RoundingMode.UP);
      AdminRequest.CreateTable.Builder creation =
          AdminRequest.CreateTable.newBuilder()
              .setName(name)
              .setToken(command.getToken())
              .setOptions(primary.getOptions())
              .setSchema(primary.getSchema())
              .addAllColumnPrefixes(primary.getColumnPrefixesList());
      // Like the primary, a promoted table must refuse a replay whose key may be lost.
      List<Long> lostEventTimesMillis = new ArrayList<>(List.of(getLostEventTimeMillis(source, 0)));
      for (int index = 1; index <= source.getSplitKeysCount(); index++) {
        long eventTimeMillis = getLostEventTimeMillis(source, index);
        long previousMillis = lostEventTimesMillis.get(lostEventTimesMillis.size() - 1);
        if (index % stride == 0 || (eventTimeMillis == 0) != (previousMillis == 0)) {
          creation.addSplitKeys(source.getSplitKeys(index - 1));
          lostEventTimesMillis.add(eventTimeMillis);
        } else {
          lostEventTimesMillis.set(
              lostEventTimesMillis.size() - 1, Math.max(previousMillis, eventTimeMillis));
        }
      }
      Table table = context.tables().createTable(creation.build(), baseVersion);
      List<Range> ranges = sortRanges(table);
      for (int index = 0; index < ranges.size(); index++) {
        if (lostEventTimesMillis.get(index) != 0) {
          RangeRecord.Builder record = ranges.get(index).decodeRecord().toBuilder();
          record.getLossBoundBuilder().setEventTimeMillis(lostEventTimesMillis.get(index));
          metadata.updateRange(ranges.get(index), record.build());
        }
      }
      TableInfo.Builder info = table.getInfo().toBuilder();
      info.getReplicationBuilder()
          .setReplicationId(command.getToken())
          .setRole(Role.STANDBY)
          .setPeerClusterId(source.getClusterId())
          .addAllPeerAddresses(source.getAddressesList())
          .setSourcePurgeVersion(primary.getPurgeVersion());
      addLink(
          metadata.putTable(
              table.record.toBuilder()
                  .setTable(RoleTransitions.mirrorOptions(info.build(), source))));
      return table;
    }
  }

  /** Waits until the table takes writes. */
  private final class Promotion {
    private final Table table;
    private final boolean isForced;
    private final long baseVersion;
    private boolean isStarted;

    Promotion(Table table, boolean isForced, long baseVersion) {
      this.table = table;
      this.isForced = isForced;
      this.baseVersion = baseVersion;
    }

    @Nullable String advancePromotion() throws RpcException {
      TableInfo info = table.getInfo();
      ReplicationLink link = findLink(table);
      if (link == null) {
        throw new RpcException(
            Code.INVALID_ARGUMENT, "table '%s' has no replication".formatted(info.getName()));
      }
      if (!ReplicationRoles.isReadOnly(info)) {
        return findEnforcementWait(table);
      }
      if (!ReplicationRoles.isStandby(info)) {
        throw new RpcException(Code.INVALID_ARGUMENT, ReplicationRoles.describeReadOnly(info));
      }
      if (!isStarted) {
        TableCommands.requireUnchanged(info.getMapVersion(), baseVersion);
        String waitReason = link.startPromotion(isForced);
        isStarted = waitReason == null;
        return isStarted ? "the promotion has just started" : waitReason;
      }
      TableCommands.requireValid(
          !ReplicationRoles.hasRole(info, Role.STANDBY), link.getAbortReason());
      return ReplicationRoles.hasRole(info, Role.SWITCHING)
          ? "the standby has not caught up with the drained primary yet"
          : "a range of the standby has not reported its progress yet";
    }
  }

  void close() {
    links.values().forEach(ReplicationLink::close);
  }
}
