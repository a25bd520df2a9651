package io.rowshard.server.range;

import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.runtime.PeerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which tables a certificate may read and write. Admins and nodes may use every table. */
public final class Grants {
  private static final String UPDATE = "an increment or append";
  private static final String ROW_READ = "a delete with a column range or a timestamp";

  private Grants() {}

  /** Returns why {@code caller} may not read {@code table}, or null if it may. */
  public static @Nullable String findReadDenial(PeerIdentity caller, TableInfo table) {
    return findDenial(caller, table, table.getOptions().getReadersList(), "read");
  }

  /** Returns why {@code caller} may not write {@code table}, or null if it may. */
  public static @Nullable String findWriteDenial(PeerIdentity caller, TableInfo table) {
    return findDenial(caller, table, table.getOptions().getWritersList(), "write");
  }

  /**
   * Returns why a {@code caller} that may write {@code table} may not see the outcome of {@code
   * mutation}, which must be valid, or null if it may. A condition and the cells that an append
   * returns reveal any cell. An increment or append reveals a counter or a cell's length, also by
   * its errors. A delete with a column range or a timestamp reads the row too, and whether it fails
   * reveals the names and timestamps of cells.
   */
  public static @Nullable String findResultDenial(
      PeerIdentity caller, TableInfo table, MutationView mutation) {
    if (mutation.getType() != MutationType.COMPOUND) {
      return isUpdate(mutation.getType()) ? findUpdateDenial(caller, table, UPDATE) : null;
    }
    CompoundMutation compound = mutation.getCompound();
    boolean appends = hasStep(compound, CompoundMutation.Kind.APPEND);
    if (compound.check() != null || (compound.returnsCells() && appends)) {
      String denial = findReadDenial(caller, table);
      return denial == null
          ? null
          : denial + ", which a condition or an append that returns cells needs";
    }
    if (appends || hasStep(compound, CompoundMutation.Kind.INCREMENT)) {
      return findUpdateDenial(caller, table, UPDATE);
    }
    return isBlindWriter(caller, table) && compound.revealsCells()
        ? findUpdateDenial(caller, table, ROW_READ)
        : null;
  }

  private static boolean isBlindWriter(PeerIdentity caller, TableInfo table) {
    TableOptions options = table.getOptions();
    return options.getBlindWritersList().contains(caller.name())
        && !isGranted(caller, options.getReadersList());
  }

  private static boolean isUpdate(MutationType type) {
    return type == MutationType.INCREMENT || type == MutationType.APPEND;
  }

  private static boolean hasStep(CompoundMutation compound, CompoundMutation.Kind kind) {
    return compound.steps().stream().anyMatch(step -> step.kind() == kind);
  }

  private static @Nullable String findUpdateDenial(
      PeerIdentity caller, TableInfo table, String subject) {
    return isBlindWriter(caller, table)
        ? "certificate '%s' has no update or read grant on table '%s', which %s needs"
            .formatted(caller.name(), table.getName(), subject)
        : null;
  }

  /** Returns whether {@code caller} may see the table's routes, whose start keys are row keys. */
  public static boolean canLocate(PeerIdentity caller, TableInfo table) {
    return isGranted(caller, table.getOptions().getReadersList())
        || isGranted(caller, table.getOptions().getWritersList());
  }

  /** Returns {@code table} without the grants that {@code caller} may not see: those of others. */
  public static TableInfo redactGrants(PeerIdentity caller, TableInfo table) {
    if (caller.role().includes(PeerIdentity.Role.ADMIN)) {
      return table;
    }
    TableOptions options = table.getOptions();
    return table.toBuilder()
        .setOptions(
            options.toBuilder()
                .clearReaders()
                .addAllReaders(selectCaller(caller, options.getReadersList()))
                .clearWriters()
                .addAllWriters(selectCaller(caller, options.getWritersList()))
                .clearBlindWriters()
                .addAllBlindWriters(selectCaller(caller, options.getBlindWritersList())))
        .build();
  }

  private static List<String> selectCaller(PeerIdentity caller, List<String> grantees) {
    return grantees.stream().filter(caller.name()::equals).toList();
  }

  private static boolean isGranted(PeerIdentity caller, List<String> grantees) {
    return caller.role().includes(PeerIdentity.Role.ADMIN) || grantees.contains(caller.name());
  }

  private static @Nullable String findDenial(
      PeerIdentity caller, TableInfo table, List<String> grantees, String access) {
    if (table.getSnapshotId() != 0) {
      return "table_id=%d belongs to a snapshot".formatted(table.getTableId());
    }
    if (isGranted(caller, grantees)) {
      return null;
    }
    return "certificate '%s' has no %s grant on table '%s'"
        .formatted(caller.name(), access, table.getName());
  }
}
