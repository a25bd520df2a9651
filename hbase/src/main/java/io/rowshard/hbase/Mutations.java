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
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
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
  static io.rowshard.client.Mutation convert(TableName name, Mutation mutation, Schemas schemas)
      throws IOException {
    Unsupported.rejectAttributes(mutation);
    Unsupported.rejectIf(
        mutation.getTimestamp() != HConstants.LATEST_TIMESTAMP, "explicit timestamps");
    List<Cell> cells = getCells(mutation);
    for (Cell cell : cells) {
      Unsupported.rejectIf(
          cell.getTimestamp() != HConstants.LATEST_TIMESTAMP, "explicit timestamps");
    }
    schemas.checkAccess(name, mutation.getFamilyCellMap().keySet());
    if (mutation instanceof Delete delete) {
      return convertDelete(name, delete, cells, schemas);
    }
    String table = name.getNameAsString();
    if (mutation instanceof Put) {
      checkArgument(!cells.isEmpty(), "the put has no columns");
      var put = new io.rowshard.client.Put(table, mutation.getRow());
      cells.forEach(cell -> put.add(Cells.toColumn(cell), CellUtil.cloneValue(cell)));
      return put;
    }
    if (cells.isEmpty()) {
      throw new DoNotRetryIOException(
          "the " + mutation.getClass().getSimpleName() + " has no columns");
    }
    if (mutation instanceof Increment source) {
      Unsupported.rejectTimeRange(source.getTimeRange());
      var increment = new io.rowshard.client.Increment(table, mutation.getRow());
      cells.forEach(
          cell -> increment.add(Cells.toColumn(cell), Bytes.toLong(CellUtil.cloneValue(cell))));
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

  static Result toResult(Increment increment, WriteResult result) {
    List<Cell> values = new ArrayList<>();
    for (Cell cell : getCells(increment)) {
      byte[] value = Bytes.toBytes(result.getLong(Cells.toColumn(cell)));
      values.add(
          Cells.createCell(
              increment.getRow(),
              CellUtil.cloneFamily(cell),
              CellUtil.cloneQualifier(cell),
              value));
    }
    return Cells.toResult(values);
  }

  /** Returns a get of the cells that {@code append} changes. */
  static Get toGet(Append append) {
    Get get = new Get(append.getRow());
    getCells(append)
        .forEach(cell -> get.addColumn(CellUtil.cloneFamily(cell), CellUtil.cloneQualifier(cell)));
    return get;
  }

  private static io.rowshard.client.Delete convertDelete(
      TableName name, Delete source, List<Cell> cells, Schemas schemas) throws IOException {
    var delete = new io.rowshard.client.Delete(name.getNameAsString(), source.getRow());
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
      TableDescriptor descriptor = schemas.loadSchema(name).requireDescriptor();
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
