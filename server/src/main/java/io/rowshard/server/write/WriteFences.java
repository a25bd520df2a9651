package io.rowshard.server.write;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ColumnFence;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the mutations of a read-only table, and those that a client validated for a version of
 * the table that is now fenced.
 */
final class WriteFences {
  private WriteFences() {}

  /** Returns why {@code table} refuses {@code mutation}, which must be valid, or null. */
  static @Nullable String findDenial(TableInfo table, MutationView mutation) {
    if (ReplicationRoles.isReadOnly(table) && mutation.getType() != MutationType.RESOLVE) {
      return ReplicationRoles.describeReadOnly(table);
    }
    long version = mutation.getTableVersion();
    if (version < table.getMinWriteVersion()) {
      return "table '%s' has been disabled".formatted(table.getName());
    }
    for (int index = table.getColumnFencesCount() - 1; index >= 0; index--) {
      ColumnFence fence = table.getColumnFences(index);
      if (version >= fence.getMinWriteVersion()) {
        break;
      }
      ByteString prefix = fence.getColumnPrefix();
      if (findColumn(mutation, column -> column.startsWith(prefix)) != null) {
        return "the columns with prefix '%s' have been deleted from the schema of table '%s'"
            .formatted(Keys.escapeBytes(prefix.toByteArray()), table.getName());
      }
    }
    // An earlier version may be that of a dropped table of the same name, whose fences are gone.
    return version < table.getMapVersion() ? findSchemaDenial(table, mutation) : null;
  }

  private static @Nullable String findSchemaDenial(TableInfo table, MutationView mutation) {
    List<ByteString> prefixes = table.getColumnPrefixesList();
    if (prefixes.isEmpty()) {
      return null;
    }
    // A step that deletes from the whole row has an empty column.
    ByteString deniedColumn =
        findColumn(
            mutation, column -> !column.isEmpty() && !Iterables.any(prefixes, column::startsWith));
    return deniedColumn == null
        ? null
        : "column '%s' has no family in the schema of table '%s'"
            .formatted(Keys.escapeBytes(deniedColumn.toByteArray()), table.getName());
  }

  /** Returns the first column that {@code mutation} changes or tests and {@code filter} accepts. */
  private static @Nullable ByteString findColumn(
      MutationView mutation, Predicate<ByteString> filter) {
    if (mutation.getType() == MutationType.COMPOUND) {
      CompoundMutation compound = mutation.getCompound();
      return Stream.concat(
              Stream.ofNullable(compound.check()).map(CompoundMutation.Check::column),
              compound.steps().stream().map(CompoundMutation.Step::column))
          .map(UnsafeByteOperations::unsafeWrap)
          .filter(filter)
          .findFirst()
          .orElse(null);
    }
    for (CellCursor cells = mutation.openCells(); cells.next(); ) {
      ByteString column =
          UnsafeByteOperations.unsafeWrap(
              ByteBufUtil.getBytes(
                  cells.getBuffer(), cells.getNameOffset(), cells.getNameLength()));
      if (filter.test(column)) {
        return column;
      }
    }
    return null;
  }
}
