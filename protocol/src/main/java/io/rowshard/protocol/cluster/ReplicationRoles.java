package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;

/** What a table's role in its {@link Replication} permits. */
public final class ReplicationRoles {
  private ReplicationRoles() {}

  /** Returns whether {@code table} has a replication, and one of {@code roles} in it. */
  public static boolean hasRole(TableInfo table, Role... roles) {
    return table.hasReplication() && List.of(roles).contains(table.getReplication().getRole());
  }

  public static boolean isReadOnly(TableInfo table) {
    return table.hasReplication() && table.getReplication().getRole() != Role.PRIMARY;
  }

  /** Returns whether the owners of {@code table} apply the peer's changes. */
  public static boolean appliesChanges(TableInfo table) {
    return table.hasReplication()
        && hasRole(table, Role.STANDBY, Role.SWITCHING)
        && !table.getReplication().getSourceRolledBack();
  }

  /** Returns whether the data of {@code table} comes from its peer. */
  public static boolean isStandby(TableInfo table) {
    return table.hasReplication() && hasRole(table, Role.STANDBY, Role.SWITCHING, Role.PROMOTING);
  }

  /** Returns whether the owners of {@code table} serve the peer's servers. */
  public static boolean isSource(TableInfo table) {
    return hasRole(table, Role.PRIMARY, Role.DRAINING);
  }

  /**
   * Returns why {@code table}, which {@link #isReadOnly}, refuses a write or a change of options.
   */
  public static String describeReadOnly(TableInfo table) {
    Replication replication = table.getReplication();
    String state =
        switch (replication.getRole()) {
          case DRAINING -> "is switching over to the cluster";
          case FENCED -> "is fenced, because it was replaced by the primary";
          case SWITCHING, PROMOTING -> "is not promoted yet, and is a standby of the cluster";
          default -> "is a read-only standby of the cluster";
        };
    return "table '%s' %s at %s"
        .formatted(table.getName(), state, String.join(",", replication.getPeerAddressesList()));
  }
}
