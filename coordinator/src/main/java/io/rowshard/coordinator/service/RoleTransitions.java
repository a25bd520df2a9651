package io.rowshard.coordinator.service;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.rowshard.coordinator.clock.ClockStepPauses;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableInfoOrBuilder;
import io.rowshard.protocol.proto.TableOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Derives a table's next state from its peer's. Each side only reads the other, one report after
 * another, so a lost or repeated call changes nothing. All functions are pure.
 */
final class RoleTransitions {
  /** Each advance is a change of the table, and expired data stays for this much longer. */
  private static final long RETENTION_STEP_MILLIS = 60_000;

  private RoleTransitions() {}

  /**
   * Returns {@code table} after {@code report}, whose table has the same replication.
   *
   * @param expiryTimeMillis of this cluster
   */
  static TableInfo applyReport(
      TableInfo table,
      ReplicationReport report,
      long expiryTimeMillis,
      IntSupplier lastLossNumber) {
    Replication peer = report.getTable().getReplication();
    TableInfo.Builder next = table.toBuilder();
    Replication.Builder own = next.getReplicationBuilder().setAttached(true);
    if (report.getAddressesCount() > 0) {
      own.clearPeerAddresses().addAllPeerAddresses(report.getAddressesList());
    }
    Role role = own.getRole();
    if (role == Role.PRIMARY && peer.getGeneration() >= own.getGeneration()) {
      own.setRetentionTimeMillis(expiryTimeMillis); // Kept only if the role changes below.
    }
    if (peer.getGeneration() > own.getGeneration()) {
      followSuccessor(own, peer);
    } else if (peer.getGeneration() == own.getGeneration() && ReplicationRoles.isSource(table)) {
      followStandby(own, peer, lastLossNumber);
    }
    if (own.getRole() == Role.PRIMARY) {
      own.clearRetentionTimeMillis();
    }
    if (own.getRole() == Role.FENCED) {
      next.setOptions(restrictGrants(table.getOptions(), report.getTable().getOptions()));
    }
    return next.build();
  }

  /** A fenced table still serves reads, so it loses each grant that its successor lacks. */
  static TableOptions restrictGrants(TableOptions fenced, TableOptions successor) {
    Set<String> writers = intersectNames(fenced.getWritersList(), successor.getWritersList());
    List<String> blindWriters = new ArrayList<>(fenced.getBlindWritersList());
    blindWriters.addAll(successor.getBlindWritersList());
    return fenced.toBuilder()
        .clearReaders()
        .addAllReaders(intersectNames(fenced.getReadersList(), successor.getReadersList()))
        .clearWriters()
        .addAllWriters(writers)
        .clearBlindWriters()
        .addAllBlindWriters(intersectNames(writers, blindWriters))
        .build();
  }

  private static Set<String> intersectNames(Collection<String> first, Collection<String> second) {
    return Sets.intersection(ImmutableSet.copyOf(first), ImmutableSet.copyOf(second));
  }

  /** Only a table that has drained for the successor's switchover has the same data as that. */
  private static void followSuccessor(Replication.Builder own, Replication successor) {
    if (own.getRole() == Role.DRAINING
        && successor.getGeneration() == own.getGeneration() + 1
        && successor.hasHandover()
        && successor.getSwitchToken() == own.getSwitchToken()) {
      own.setRole(Role.STANDBY)
          .setGeneration(successor.getGeneration())
          .setHandover(successor.getHandover())
          .setSourcePurgeVersion(successor.getSourcePurgeVersion())
          .clearSwitchToken()
          .clearLossWindowStartMillis();
    } else {
      own.setRole(Role.FENCED).setLossWindowStartMillis(successor.getLossWindowStartMillis());
    }
  }

  /** A standby that has aborted a switchover never resumes it, but starts one with a new token. */
  private static void followStandby(
      Replication.Builder own, Replication standby, IntSupplier lastLossNumber) {
    if (standby.getRole() == Role.SWITCHING) {
      if (own.getRole() == Role.PRIMARY) {
        own.setDrainedLossNumber(lastLossNumber.getAsInt());
      }
      own.setRole(Role.DRAINING).setSwitchToken(standby.getSwitchToken());
    } else if (standby.getRole() == Role.STANDBY) {
      own.setRole(Role.PRIMARY);
    }
  }

  static boolean hasSchema(TableInfoOrBuilder standby, TableInfo source) {
    return standby.getSchema().equals(source.getSchema())
        && standby.getColumnPrefixesList().equals(source.getColumnPrefixesList());
  }

  /** Returns {@code standby} with the options, grants and expiry rules of its primary. */
  static TableInfo mirrorOptions(TableInfo standby, ReplicationReport report) {
    TableInfo source = report.getTable();
    TableInfo.Builder next =
        standby.toBuilder()
            .setOptions(source.getOptions())
            .setExpiredBeforeMillis(
                Math.max(standby.getExpiredBeforeMillis(), source.getExpiredBeforeMillis()))
            .setKeysExpiredBeforeMillis(
                Math.max(standby.getKeysExpiredBeforeMillis(), source.getKeysExpiredBeforeMillis()))
            .clearExpiryPauses()
            .addAllExpiryPauses(ClockStepPauses.mirrorPauses(standby, source))
            .setOriginName(source.getOriginName())
            .setOriginDeclared(source.getOriginDeclared());
    if (source.hasMinTimestampMillis()) {
      next.setMinTimestampMillis(source.getMinTimestampMillis());
    }
    if (source.getOriginTableId() != 0 && standby.getOriginTableId() == 0) {
      next.setOriginTableId(standby.getTableId());
    }
    long retentionMillis = standby.getReplication().getRetentionTimeMillis();
    if (report.getExpiryTimeMillis() - retentionMillis >= RETENTION_STEP_MILLIS) {
      next.getReplicationBuilder().setRetentionTimeMillis(report.getExpiryTimeMillis());
    }
    return next.build();
  }
}
