package io.rowshard.hbase;

import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Converts the writes of one mutator of {@code SyncTable}. That job replaces a newer cell by
 * putting the source's and then deleting exactly the target's. Rowshard keeps one version, so the
 * put has no effect until it is repeated after the delete. Thread-safe.
 */
final class SyncTableWrites implements JobWrites {
  private static final String TARGET_TABLE_KEY = "sync.table.target.table.name";

  /** Each deleted cell can add a repeated one to its mutation. */
  private static final int MAX_DELETED_CELL_COUNT = Limits.MAX_EVALUATED_COLUMN_COUNT / 2;

  // Guarded by this. The job writes one row at a time, in several mutations if it has a scan batch.
  private byte[] rowKey = HConstants.EMPTY_BYTE_ARRAY;
  private Map<Bytes, Cell> sourceCellsByColumn = new HashMap<>();

  static boolean isSyncTableJob(Configuration configuration) {
    return configuration.get(TARGET_TABLE_KEY) != null;
  }

  /**
   * Splits a wide delete by column: the job changes a row in separate mutations, so it does not
   * rely on a row's atomicity.
   */
  @Override
  public synchronized List<List<Mutation>> splitMutation(Mutation mutation) throws IOException {
    if (!(mutation instanceof Delete delete)) {
      return List.of(expandMutation(mutation));
    }
    List<List<Mutation>> parts = new ArrayList<>();
    for (Delete part : Mutations.splitDelete(delete, MAX_DELETED_CELL_COUNT)) {
      parts.add(expandMutation(part));
    }
    return parts;
  }

  /** Returns {@code mutation}, followed by a put of the cells that it would reveal in HBase. */
  private List<Mutation> expandMutation(Mutation mutation) throws IOException {
    if (!Arrays.equals(rowKey, mutation.getRow())) {
      rowKey = mutation.getRow().clone();
      sourceCellsByColumn = new HashMap<>();
    }
    Put revealed = new Put(rowKey);
    for (Cell cell : Mutations.getCells(mutation)) {
      Bytes column = new Bytes(Cells.toColumn(cell));
      if (mutation instanceof Put) {
        sourceCellsByColumn.putIfAbsent(column, cell); // The latest version comes first.
      } else if (cell.getType() == Cell.Type.Delete) {
        Cell source = sourceCellsByColumn.remove(column);
        if (source != null && source.getTimestamp() < cell.getTimestamp()) {
          revealed.add(source);
        }
      }
    }
    return revealed.isEmpty() ? List.of(mutation) : List.of(mutation, revealed);
  }
}
