package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.RawCell;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;

/** Converts HBase mutations to Rowshard's, and Rowshard's results to HBase's. */
final class Mutations {
  private Mutations() {}

  /** Validates {@code mutation} and converts it. Nothing is written. */
  static io.rowshard.client.Mutation convert(Mutation mutation, TableCall call, int maxCellBytes)
      throws IOException {
    Unsupported.rejectAttributes(mutation);
    Unsupported.rejectIf(
        mutation.getTimestamp() != HConstants.LATEST_TIMESTAMP, "explicit timestamps");
    List<Cell> cells = getCells(mutation);
    for (Cell cell : cells) {
      Unsupported.rejectIf(
          cell.getTimestamp() != HConstants.LATEST_TIMESTAMP, "explicit timestamps");
      Unsupported.rejectIf(
          cell instanceof RawCell rawCell && rawCell.getTags().hasNext(), "cell tags");
      Unsupported.rejectIf(
          (cell.getType() == Cell.Type.Put) == (mutation instanceof Delete),
          "a cell whose type differs from that of its mutation");
    }
    call.checkAccess(mutation.getFamilyCellMap().keySet());
    if (mutation instanceof Delete delete) {
      return convertDelete(delete, cells, call);
    }
    String table = call.getTableName().getNameAsString();
    if (mutation instanceof Put) {
      checkArgument(!cells.isEmpty(), "the put has no columns");
      var put = new io.rowshard.client.Put(table, mutation.getRow());
      for (Cell cell : cells) {
        checkArgument(
            maxCellBytes <= 0 || cell.getSerializedSize() <= maxCellBytes,
            "a cell of %s bytes exceeds %s=%s",
            cell.getSerializedSize(),
            ConnectionSettings.MAX_CELL_BYTES_KEY,
            maxCellBytes);
        put.add(Cells.toColumn(cell), CellUtil.cloneValue(cell));
      }
      return put;
    }
    if (cells.isEmpty()) {
      throw new DoNotRetryIOException(
          "the " + mutation.getClass().getSimpleName() + " has no columns");
    }
    // HBase applies each operand to the old value, so all but one are lost.
    Unsupported.rejectIf(
        cells.stream().map(Cells::toColumn).map(Bytes::new).distinct().count() < cells.size(),
        "the same column twice in one increment or append");
    if (mutation instanceof Increment source) {
      Unsupported.rejectTimeRange(source.getTimeRange());
      var increment = new io.rowshard.client.Increment(table, mutation.getRow());
      for (Cell cell : cells) {
        if (cell.getValueLength() != Long.BYTES) {
          throw new DoNotRetryIOException(
              "an increment's amount has " + cell.getValueLength() + " bytes, expected 8");
        }
        increment.add(Cells.toColumn(cell), Bytes.toLong(CellUtil.cloneValue(cell)));
      }
      return increment;
    }
    if (mutation instanceof Append source) {
      Unsupported.rejectTimeRange(source.getTimeRange());
      var append = new io.rowshard.client.Append(table, mutation.getRow());
      cells.forEach(cell -> append.add(Cells.toColumn(cell), CellUtil.cloneValue(cell)));
      return append;
    }
    throw Unsupported.create(mutation.getClass().getSimpleName());
  }

  static Result toResult(Mutation mutation, WriteResult result) {
    List<Cell> cells = new ArrayList<>();
    if (mutation instanceof Increment increment && increment.isReturnResults()) {
      for (Cell cell : getCells(increment)) {
        cells.add(
            Cells.createResultCell(cell, Bytes.toBytes(result.getLong(Cells.toColumn(cell)))));
      }
    } else if (mutation instanceof Append append && append.isReturnResults()) {
      getCells(append).forEach(cell -> cells.add(Cells.createResultCell(cell, null)));
    }
    return new RowshardResult(cells);
  }

  private static io.rowshard.client.Delete convertDelete(
      Delete source, List<Cell> cells, TableCall call) throws IOException {
    var delete =
        new io.rowshard.client.Delete(call.getTableName().getNameAsString(), source.getRow());
    Set<byte[]> deletedFamilies = new TreeSet<>(Bytes.BYTES_COMPARATOR);
    for (Cell cell : cells) {
      Unsupported.rejectIf(cell.getType() == Cell.Type.DeleteFamilyVersion, "cell versions");
      if (cell.getType() == Cell.Type.DeleteFamily) {
        deletedFamilies.add(CellUtil.cloneFamily(cell));
      }
    }
    if (deletedFamilies.isEmpty()) {
      cells.forEach(cell -> delete.add(Cells.toColumn(cell)));
    } else {
      // This deletes the whole row, so it must not rely on a cached list of families.
      TableDescriptor descriptor = call.getCurrentSchema().requireDescriptor();
      Unsupported.rejectIf(
          !deletedFamilies.containsAll(descriptor.getColumnFamilyNames()),
          "deleting some of a row's families");
    }
    return delete;
  }

  private static List<Cell> getCells(Mutation mutation) {
    List<Cell> cells = new ArrayList<>(mutation.size());
    mutation.getFamilyCellMap().values().forEach(cells::addAll);
    return cells;
  }
}
