package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Converts the writes of a table with JanusGraph's families. JanusGraph stores an edge in two rows,
 * so it does not rely on a row's atomicity. It needs instead that no row of a commit is refused for
 * its size, and that a delete hides an older put which arrives later.
 */
final class JanusGraphWrites {
  private static final ImmutableSet<String> LONG_FAMILIES =
      ImmutableSet.of("edgestore", "graphindex", "system_properties");
  private static final ImmutableSet<String> SHORT_FAMILIES =
      ImmutableSet.of("e", "f", "g", "h", "i", "l", "m", "s", "t");

  /** An upper bound on a cell's lengths and timestamps, in a mutation and in its log record. */
  private static final int CELL_OVERHEAD_BYTES = 32;

  /** Leaves space for the row key and the mutation's header. */
  private static final int MAX_PART_BYTES =
      Limits.MAX_MUTATION_BYTES - 2 * Limits.MAX_ROW_KEY_BYTES;

  private JanusGraphWrites() {}

  /** Returns whether the table has the families that JanusGraph creates. */
  static boolean isGraphTable(Schema schema) {
    TableDescriptor descriptor = schema.descriptor();
    if (descriptor == null || descriptor.getColumnFamilyCount() < SHORT_FAMILIES.size()) {
      return false;
    }
    ImmutableSet<String> families =
        descriptor.getColumnFamilyNames().stream().map(Bytes::toString).collect(toImmutableSet());
    // Each user log adds a family with a long name.
    return families.containsAll(LONG_FAMILIES)
        || families.stream()
            .filter(name -> name.length() == 1)
            .collect(toImmutableSet())
            .equals(SHORT_FAMILIES);
  }

  /**
   * Returns {@code delete} without the cells whose row key or column is too long to exist, or
   * nothing if it has no others. JanusGraph also deletes the index entry of a value that predates
   * the index.
   */
  static Optional<Row> removeOversizedCells(org.apache.hadoop.hbase.client.Delete delete)
      throws IOException {
    if (delete.getRow().length > Limits.MAX_ROW_KEY_BYTES) {
      return Optional.empty();
    }
    List<Cell> cells = Mutations.getCells(delete);
    if (!cells.removeIf(cell -> Cells.toColumn(cell).length > Limits.MAX_COLUMN_NAME_BYTES)) {
      return Optional.of(delete);
    }
    var remainder = new org.apache.hadoop.hbase.client.Delete(delete.getRow());
    for (Cell cell : cells) {
      remainder.add(cell);
    }
    // A delete without cells would delete the whole row.
    return cells.isEmpty() ? Optional.empty() : Optional.of(remainder);
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code mutation} exceeds a limit that also applies
   * to its parts, so that its batch fails before the other rows are written.
   */
  static void checkLimits(Mutation mutation) {
    checkLength("row key", mutation.getRowKey(), Limits.MAX_ROW_KEY_BYTES);
    for (int index = 0; index < mutation.getColumnCount(); index++) {
      checkLength("family:qualifier", mutation.getColumn(index), Limits.MAX_COLUMN_NAME_BYTES);
      checkLength("cell", mutation.getValue(index), Limits.MAX_CELL_BYTES);
    }
  }

  private static void checkLength(String subject, byte[] array, int limitBytes) {
    checkArgument(
        array.length <= limitBytes,
        "a %s of %s bytes exceeds the limit of %s bytes; no action of its batch was sent",
        subject,
        array.length,
        limitBytes);
  }

  /**
   * Returns an unconditional {@code mutation} with delete markers, in parts if it exceeds the
   * limits of one. Only the kinds that JanusGraph writes change: a put with timestamps, and a
   * delete of named columns up to a timestamp. The first part has the highest timestamp, so that a
   * server that refuses any part refuses the first.
   */
  static List<Mutation> splitMutation(Mutation mutation) {
    if (!(mutation instanceof Put put && put.hasTimestamps()) && !isColumnDelete(mutation)) {
      return List.of(mutation);
    }
    List<Mutation> parts = new ArrayList<>();
    int newestIndex = findNewestCell(mutation);
    int columnCount = mutation.getColumnCount();
    for (int startIndex = 0, endIndex; startIndex < columnCount; startIndex = endIndex) {
      endIndex = findPartEnd(mutation, startIndex);
      Mutation part =
          new RowMutations(mutation.getTable(), mutation.getRowKey())
              .add(copyColumns(mutation, startIndex, endIndex))
              .useDeleteMarkers();
      part.setTableVersion(mutation.getTableVersion());
      parts.add(startIndex <= newestIndex && newestIndex < endIndex ? 0 : parts.size(), part);
    }
    return parts;
  }

  /** Returns the exclusive end of the most cells from {@code startIndex} that fit a mutation. */
  private static int findPartEnd(Mutation mutation, int startIndex) {
    int maxEndIndex =
        Math.min(mutation.getColumnCount(), startIndex + Limits.MAX_EVALUATED_COLUMN_COUNT);
    long partBytes = 0;
    for (int index = startIndex; index < maxEndIndex; index++) {
      partBytes +=
          (long) CELL_OVERHEAD_BYTES
              + mutation.getColumn(index).length
              + mutation.getValue(index).length;
      if (partBytes > MAX_PART_BYTES && index > startIndex) {
        return index;
      }
    }
    return maxEndIndex;
  }

  /** Returns the index of a cell with the highest timestamp. A delete has only one timestamp. */
  private static int findNewestCell(Mutation mutation) {
    int newestIndex = 0;
    if (mutation instanceof Put put) {
      for (int index = 1; index < put.getColumnCount(); index++) {
        if (put.getTimestamp(index) > put.getTimestamp(newestIndex)) {
          newestIndex = index;
        }
      }
    }
    return newestIndex;
  }

  private static boolean isColumnDelete(Mutation mutation) {
    return mutation instanceof Delete delete
        && delete.getTimestamp() != Mutation.NO_TIMESTAMP
        && !delete.isTimestampExact()
        && delete.getRanges().isEmpty()
        && delete.getColumnCount() > 0;
  }

  private static Mutation copyColumns(Mutation source, int startIndex, int endIndex) {
    if (source instanceof Put put) {
      return Mutations.copyCells(put, IntStream.range(startIndex, endIndex));
    }
    Delete copy = new Delete(source.getTable(), source.getRowKey());
    for (int index = startIndex; index < endIndex; index++) {
      copy.add(source.getColumn(index));
    }
    return copy.maxTimestamp(((Delete) source).getTimestamp());
  }
}
