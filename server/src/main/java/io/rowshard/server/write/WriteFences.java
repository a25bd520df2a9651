package io.rowshard.server.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.ColumnFence;
import io.rowshard.protocol.proto.TableInfo;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the mutations that a client validated for a version of the table that is now fenced. */
final class WriteFences {
  private WriteFences() {}

  /** Returns why {@code table} refuses {@code mutation}, which must be valid, or null. */
  static @Nullable String findDenial(TableInfo table, MutationView mutation) {
    long version = mutation.getTableVersion();
    if (version < table.getMinWriteVersion()) {
      return "table '%s' has been disabled".formatted(table.getName());
    }
    for (int index = table.getColumnFencesCount() - 1; index >= 0; index--) {
      ColumnFence fence = table.getColumnFences(index);
      if (version >= fence.getMinWriteVersion()) {
        break;
      }
      byte[] prefix = fence.getColumnPrefix().toByteArray();
      if (accessesColumnWithPrefix(mutation, Unpooled.wrappedBuffer(prefix))) {
        return "the columns with prefix '%s' have been deleted from the schema of table '%s'"
            .formatted(Keys.escapeBytes(prefix), table.getName());
      }
    }
    return null;
  }

  private static boolean accessesColumnWithPrefix(MutationView mutation, ByteBuf prefix) {
    if (mutation.getType() == MutationType.COMPOUND) {
      CompoundMutation compound = mutation.getCompound();
      return Stream.concat(
              Stream.ofNullable(compound.check()).map(CompoundMutation.Check::column),
              compound.steps().stream().map(CompoundMutation.Step::column))
          .map(Unpooled::wrappedBuffer)
          .anyMatch(column -> hasPrefix(column, 0, column.readableBytes(), prefix));
    }
    for (CellCursor cells = mutation.openCells(); cells.next(); ) {
      if (hasPrefix(cells.getBuffer(), cells.getNameOffset(), cells.getNameLength(), prefix)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasPrefix(ByteBuf buffer, int offset, int length, ByteBuf prefix) {
    return length >= prefix.readableBytes()
        && ByteBufUtil.equals(buffer, offset, prefix, 0, prefix.readableBytes());
  }
}
