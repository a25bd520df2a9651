package io.rowshard.hbase;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Converts the writes of one mutator of {@code Import} or {@code CopyTable}. For each result of a
 * raw scan, their mapper writes the family markers, then a put of all versions including deleted
 * ones, and then the other markers. Rowshard keeps neither markers nor versions, so this class
 * applies a row's markers to its puts. Thread-safe.
 */
final class ImportWrites implements JobWrites {
  private static final String MAPPER_CLASS_KEY = "mapreduce.job.map.class";
  private static final String MAPPER_CLASS = "org.apache.hadoop.hbase.mapreduce.Import$Importer";

  // Guarded by this, and all of one row. A marker's scope is a family or a family:qualifier.
  private byte[] rowKey = HConstants.EMPTY_BYTE_ARRAY;
  private Map<Bytes, Long> maxDeletedMillisByScope = new HashMap<>();
  private SetMultimap<Bytes, Long> deletedVersionsByScope = HashMultimap.create();

  /** The undeleted cells of the last put. Each column's latest version comes first. */
  private List<Cell> writtenCells = List.of();

  static boolean isImportJob(Configuration configuration) {
    return MAPPER_CLASS.equals(configuration.get(MAPPER_CLASS_KEY));
  }

  @Override
  public synchronized List<List<Mutation>> splitMutation(Mutation mutation) throws IOException {
    if (!Arrays.equals(rowKey, mutation.getRow())) {
      rowKey = mutation.getRow().clone();
      maxDeletedMillisByScope = new HashMap<>();
      deletedVersionsByScope = HashMultimap.create();
      writtenCells = List.of();
    }
    if (mutation instanceof Put put) {
      return removeDeletedCells(put);
    }
    return mutation instanceof Delete delete ? convertDelete(delete) : List.of(List.of(mutation));
  }

  /**
   * Writes a wide delete in parts, and then its revealed cells. The job changes a row in separate
   * mutations, so it does not rely on a row's atomicity.
   */
  private List<List<Mutation>> convertDelete(Delete delete) throws IOException {
    List<Mutation> steps = expandDelete(delete);
    if (steps.stream().mapToInt(Mutation::size).sum() <= Limits.MAX_EVALUATED_COLUMN_COUNT) {
      return List.of(steps);
    }
    return Stream.concat(
            Mutations.splitDelete(delete, Limits.MAX_EVALUATED_COLUMN_COUNT).stream(),
            steps.stream().skip(1))
        .map(List::of)
        .toList();
  }

  private List<List<Mutation>> removeDeletedCells(Put put) throws IOException {
    Unsupported.rejectAttributes(put);
    writtenCells = Mutations.getCells(put).stream().filter(cell -> !isDeleted(cell)).toList();
    if (writtenCells.size() == put.size()) {
      return List.of(List.of(put));
    }
    return writtenCells.isEmpty() ? List.of() : List.of(List.of(createPut(writtenCells)));
  }

  /** Returns {@code delete}, followed by a put of the versions that it would reveal in HBase. */
  private List<Mutation> expandDelete(Delete delete) throws IOException {
    Mutations.getCells(delete).forEach(this::recordMarker);
    Set<Bytes> deletedColumns = new HashSet<>();
    Set<Bytes> liveColumns = new HashSet<>();
    List<Cell> revealedCells = new ArrayList<>();
    for (Cell cell : writtenCells) {
      Bytes column = new Bytes(Cells.toColumn(cell));
      if (isDeleted(cell)) {
        deletedColumns.add(column);
      } else if (liveColumns.add(column) && deletedColumns.contains(column)) {
        revealedCells.add(cell);
      }
    }
    return revealedCells.isEmpty() ? List.of(delete) : List.of(delete, createPut(revealedCells));
  }

  private void recordMarker(Cell marker) {
    Bytes scope =
        new Bytes(
            Mutations.isFamilyDelete(marker)
                ? CellUtil.cloneFamily(marker)
                : Cells.toColumn(marker));
    if (Mutations.isVersionDelete(marker)) {
      deletedVersionsByScope.put(scope, marker.getTimestamp());
    } else {
      maxDeletedMillisByScope.merge(scope, marker.getTimestamp(), Math::max);
    }
  }

  private boolean isDeleted(Cell cell) {
    return hasMarker(new Bytes(CellUtil.cloneFamily(cell)), cell.getTimestamp())
        || hasMarker(new Bytes(Cells.toColumn(cell)), cell.getTimestamp());
  }

  private boolean hasMarker(Bytes scope, long timestampMillis) {
    return timestampMillis <= maxDeletedMillisByScope.getOrDefault(scope, Long.MIN_VALUE)
        || deletedVersionsByScope.containsEntry(scope, timestampMillis);
  }

  private Put createPut(List<Cell> cells) throws IOException {
    Put put = new Put(rowKey);
    for (Cell cell : cells) {
      put.add(cell);
    }
    return put;
  }
}
