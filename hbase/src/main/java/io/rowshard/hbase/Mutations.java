package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.hadoop.hbase.HConstants.LATEST_TIMESTAMP;

import com.google.common.collect.Lists;
import io.rowshard.client.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.RawCell;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;

/** Converts HBase mutations to Rowshard's, and Rowshard's results to HBase's. */
final class Mutations {
  /** The cells of one Rowshard delete share this. */
  private record DeleteTimestamp(long millis, boolean isExact) {}

  private Mutations() {}

  /**
   * Validates {@code mutations}, which change one row atomically, and converts them. Nothing is
   * written, and the result shares no array with them.
   *
   * @param needsResult whether the caller will use {@link #toResult}
   */
  static io.rowshard.client.Mutation convert(
      List<? extends Mutation> mutations, boolean needsResult, TableCall call) throws IOException {
    var converted = convertSteps(mutations, needsResult, call);
    converted.setTableVersion(call.findPermittingSchema(listFamilies(mutations)).tableVersion());
    return converted;
  }

  private static io.rowshard.client.Mutation convertSteps(
      List<? extends Mutation> mutations, boolean needsResult, TableCall call) throws IOException {
    checkArgument(!mutations.isEmpty(), "the RowMutations has no mutations");
    String table = call.getTableName().getNameAsString();
    byte[] rowKey = mutations.get(0).getRow().clone();
    List<io.rowshard.client.Mutation> steps = new ArrayList<>();
    for (Mutation mutation : mutations) {
      List<Cell> cells = getCells(mutation);
      rejectUnsupported(mutation, cells);
      Schema schema = call.checkAccess(listFamilies(List.of(mutation)));
      for (Cell cell : cells) {
        if (cell.getQualifierLength() == 0 && !isFamilyDelete(cell)) {
          call.checkEmptyQualifier(CellUtil.cloneFamily(cell));
        }
      }
      if (mutation instanceof Delete delete) {
        steps.addAll(convertDelete(table, rowKey, delete, cells, schema));
      } else if (mutation instanceof Put) {
        steps.add(convertPut(table, rowKey, cells, call.getMaxCellBytes()));
      } else {
        steps.add(convertReadModifyWrite(table, rowKey, mutation, cells));
      }
    }
    rejectOverlappingOperands(mutations);
    boolean readsCells = mutations.stream().anyMatch(Mutations::isReadModifyWrite);
    if (steps.size() == 1 && !readsCells) {
      return steps.get(0);
    }
    var combined = new io.rowshard.client.RowMutations(table, rowKey);
    steps.forEach(combined::add);
    if (readsCells) {
      combined.keepFutureTimestamps();
    }
    return needsResult && mutations.stream().anyMatch(Mutations::returnsCells)
        ? combined.returnCells()
        : combined;
  }

  /** Returns the columns whose new cells a write of {@code mutations} returns, in order. */
  static byte[][] listResultColumns(List<? extends Mutation> mutations) {
    return mutations.stream()
        .filter(Mutations::returnsCells)
        .flatMap(mutation -> getCells(mutation).stream())
        .map(Cells::toColumn)
        .sorted(Bytes.BYTES_COMPARATOR)
        .toArray(byte[][]::new);
  }

  /** Returns the new cells of an applied write, given its {@link #listResultColumns}. */
  static Result toResult(byte[] rowKey, byte[][] columns, WriteResult result) {
    byte[][] values = new byte[columns.length][];
    long[] timestampsMillis = new long[columns.length];
    for (int index = 0; index < columns.length; index++) {
      values[index] = result.getValue(columns[index]);
      timestampsMillis[index] = result.getTimestamp(columns[index]);
    }
    return Result.create(
        Cells.toCells(new io.rowshard.client.Row(rowKey, columns, values, timestampsMillis)));
  }

  /** Returns a put of the cells of {@code source} at {@code indexes}, without its condition. */
  static io.rowshard.client.Put copyCells(io.rowshard.client.Put source, IntStream indexes) {
    var copy = new io.rowshard.client.Put(source.getTable(), source.getRowKey());
    for (int index : indexes.toArray()) {
      long timestampMillis = source.getTimestamp(index);
      if (timestampMillis == io.rowshard.client.Mutation.NO_TIMESTAMP) {
        copy.add(source.getColumn(index), source.getValue(index));
      } else {
        copy.add(source.getColumn(index), timestampMillis, source.getValue(index));
      }
    }
    return copy;
  }

  /** Returns the markers of {@code delete} in deletes of at most {@code maxCellCount} each. */
  static List<Delete> splitDelete(Delete delete, int maxCellCount) throws IOException {
    if (delete.size() <= maxCellCount) {
      return List.of(delete);
    }
    Unsupported.rejectAttributes(delete);
    List<Delete> parts = new ArrayList<>();
    for (List<Cell> cells : Lists.partition(getCells(delete), maxCellCount)) {
      Delete part = new Delete(delete.getRow());
      for (Cell cell : cells) {
        part.add(cell);
      }
      parts.add(part);
    }
    return parts;
  }

  private static boolean returnsCells(Mutation mutation) {
    return (mutation instanceof Increment increment && increment.isReturnResults())
        || (mutation instanceof Append append && append.isReturnResults());
  }

  private static boolean isReadModifyWrite(Mutation mutation) {
    return mutation instanceof Increment || mutation instanceof Append;
  }

  private static void rejectUnsupported(Mutation mutation, List<Cell> cells) {
    Unsupported.rejectAttributes(mutation);
    Unsupported.rejectIf(mutation.getTTL() != Long.MAX_VALUE, "cell time to live");
    for (Cell cell : cells) {
      Unsupported.rejectIf(
          cell instanceof RawCell rawCell && rawCell.getTags().hasNext(), "cell tags");
      Unsupported.rejectIf(
          (cell.getType() == Cell.Type.Put) == (mutation instanceof Delete),
          "a cell whose type differs from that of its mutation");
    }
  }

  /**
   * HBase applies each operand to the value before the write, and Rowshard to the previous step.
   */
  private static void rejectOverlappingOperands(List<? extends Mutation> mutations) {
    if (mutations.stream().noneMatch(Mutations::isReadModifyWrite)) {
      return;
    }
    String feature = "an increment or append of a column that the same write changes again";
    Set<Bytes> columns = new HashSet<>();
    Set<Bytes> families = new HashSet<>();
    for (Mutation mutation : mutations) {
      if (isReadModifyWrite(mutation)) {
        listFamilies(List.of(mutation)).forEach(family -> families.add(new Bytes(family)));
        for (Cell cell : getCells(mutation)) {
          Unsupported.rejectIf(!columns.add(new Bytes(Cells.toColumn(cell))), feature);
        }
      }
    }
    for (Mutation mutation : mutations) {
      if (!isReadModifyWrite(mutation)) {
        Unsupported.rejectIf(mutation.isEmpty(), feature);
        for (Cell cell : getCells(mutation)) {
          Unsupported.rejectIf(
              isFamilyDelete(cell)
                  ? families.contains(new Bytes(CellUtil.cloneFamily(cell)))
                  : columns.contains(new Bytes(Cells.toColumn(cell))),
              feature);
        }
      }
    }
  }

  private static io.rowshard.client.Put convertPut(
      String table, byte[] rowKey, List<Cell> cells, int maxCellBytes) {
    checkArgument(!cells.isEmpty(), "the put has no columns");
    var put = new io.rowshard.client.Put(table, rowKey);
    for (Cell cell : cells) {
      checkArgument(
          maxCellBytes <= 0 || cell.getSerializedSize() <= maxCellBytes,
          "a cell of %s bytes exceeds %s=%s",
          cell.getSerializedSize(),
          ConnectionSettings.MAX_CELL_BYTES_KEY,
          maxCellBytes);
      if (cell.getTimestamp() == LATEST_TIMESTAMP) {
        put.add(Cells.toColumn(cell), CellUtil.cloneValue(cell));
      } else {
        put.add(Cells.toColumn(cell), cell.getTimestamp(), CellUtil.cloneValue(cell));
      }
    }
    return put;
  }

  private static io.rowshard.client.Mutation convertReadModifyWrite(
      String table, byte[] rowKey, Mutation mutation, List<Cell> cells) throws IOException {
    if (cells.isEmpty()) {
      throw new DoNotRetryIOException(
          "the " + mutation.getClass().getSimpleName() + " has no columns");
    }
    Unsupported.rejectIf(
        cells.stream().anyMatch(cell -> cell.getTimestamp() != LATEST_TIMESTAMP),
        "a timestamp in an increment or append");
    if (mutation instanceof Increment source) {
      rejectTimeRange(source.getTimeRange());
      var increment = new io.rowshard.client.Increment(table, rowKey);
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
      rejectTimeRange(source.getTimeRange());
      var append = new io.rowshard.client.Append(table, rowKey);
      cells.forEach(cell -> append.add(Cells.toColumn(cell), CellUtil.cloneValue(cell)));
      return append;
    }
    throw Unsupported.create(mutation.getClass().getSimpleName());
  }

  private static void rejectTimeRange(TimeRange range) {
    Unsupported.rejectIf(!range.isAllTime(), "a time range in an increment or append");
  }

  private static List<io.rowshard.client.Delete> convertDelete(
      String table, byte[] rowKey, Delete source, List<Cell> cells, Schema schema) {
    if (cells.isEmpty()) {
      return List.of(
          createDelete(table, rowKey, new DeleteTimestamp(source.getTimestamp(), false)));
    }
    Map<DeleteTimestamp, io.rowshard.client.Delete> deletes = new LinkedHashMap<>();
    for (Cell cell : cells) {
      byte[] family = CellUtil.cloneFamily(cell);
      boolean isExact = isVersionDelete(cell);
      if (isExact) {
        Versions.rejectIfAllowed(family, schema, "a delete of one version");
      }
      Unsupported.rejectIf(
          cell.getType() == Cell.Type.DeleteFamilyVersion
              && cell.getTimestamp() == LATEST_TIMESTAMP,
          "Delete.addFamilyVersion without a timestamp");
      io.rowshard.client.Delete delete =
          deletes.computeIfAbsent(
              new DeleteTimestamp(
                  cell.getTimestamp(), isExact && cell.getTimestamp() != LATEST_TIMESTAMP),
              timestamp -> createDelete(table, rowKey, timestamp));
      if (isFamilyDelete(cell)) {
        delete.addRange(Cells.getFamilyStart(family), Cells.getFamilyEnd(family));
      } else {
        delete.add(Cells.toColumn(cell));
      }
    }
    return List.copyOf(deletes.values());
  }

  private static io.rowshard.client.Delete createDelete(
      String table, byte[] rowKey, DeleteTimestamp timestamp) {
    var delete = new io.rowshard.client.Delete(table, rowKey);
    if (timestamp.millis() == LATEST_TIMESTAMP) {
      return delete;
    }
    return timestamp.isExact()
        ? delete.exactTimestamp(timestamp.millis())
        : delete.maxTimestamp(timestamp.millis());
  }

  static boolean isVersionDelete(Cell cell) {
    return cell.getType() == Cell.Type.Delete || cell.getType() == Cell.Type.DeleteFamilyVersion;
  }

  static boolean isFamilyDelete(Cell cell) {
    return cell.getType() == Cell.Type.DeleteFamily
        || cell.getType() == Cell.Type.DeleteFamilyVersion;
  }

  /**
   * Returns the families of the cells of {@code mutations}, possibly repeated. A key of {@link
   * Mutation#getFamilyCellMap} can be a cell's whole backing array instead of its family.
   */
  static List<byte[]> listFamilies(List<? extends Mutation> mutations) {
    List<byte[]> families = new ArrayList<>();
    for (Mutation mutation : mutations) {
      for (Cell cell : getCells(mutation)) {
        if (families.isEmpty()
            || !CellUtil.matchingFamily(cell, families.get(families.size() - 1))) {
          families.add(CellUtil.cloneFamily(cell));
        }
      }
    }
    return families;
  }

  static List<Cell> getCells(Mutation mutation) {
    List<Cell> cells = new ArrayList<>(mutation.size());
    mutation.getFamilyCellMap().values().forEach(cells::addAll);
    return cells;
  }
}
