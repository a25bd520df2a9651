package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;
import static org.apache.hadoop.hbase.HConstants.EMPTY_BYTE_ARRAY;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.QueryMetrics;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@link RowshardCell}s. It replaces the accessors that read timestamps without
 * returning them.
 */
final class RowshardResult extends Result {
  private static final Comparator<Cell> FAMILY_ORDER =
      CellComparator.getInstance()::compareFamilies;
  private static final Comparator<Cell> COLUMN_ORDER =
      FAMILY_ORDER.thenComparing(CellComparator.getInstance()::compareQualifiers);

  RowshardResult(List<? extends Cell> cells) {
    Cell[] sortedCells = cells.toArray(Cell[]::new);
    // Rowshard orders "a1:" before "a:"; HBase orders family a first.
    Arrays.sort(sortedCells, COLUMN_ORDER);
    copyFrom(Result.create(sortedCells));
  }

  @Override
  protected int binarySearch(Cell[] cells, byte @Nullable [] family, byte @Nullable [] qualifier) {
    Cell searchKey =
        new RowshardCell(
            EMPTY_BYTE_ARRAY,
            requireNonNullElse(family, EMPTY_BYTE_ARRAY),
            requireNonNullElse(qualifier, EMPTY_BYTE_ARRAY),
            EMPTY_BYTE_ARRAY);
    return Math.max(-1, Arrays.binarySearch(cells, searchKey, COLUMN_ORDER));
  }

  @Override
  protected int binarySearch(
      Cell[] cells,
      byte @Nullable [] family,
      int familyOffset,
      int familyLength,
      byte @Nullable [] qualifier,
      int qualifierOffset,
      int qualifierLength) {
    return binarySearch(
        cells,
        Bytes.copy(family, familyOffset, familyLength),
        Bytes.copy(qualifier, qualifierOffset, qualifierLength));
  }

  @Override
  public @Nullable NavigableMap<byte[], NavigableMap<byte[], byte[]>> getNoVersionMap() {
    return isEmpty() ? null : groupByFamily(listCells());
  }

  @Override
  public @Nullable NavigableMap<byte[], byte[]> getFamilyMap(byte[] family) {
    if (isEmpty()) {
      return null;
    }
    List<Cell> cells =
        listCells().stream().filter(cell -> CellUtil.matchingFamily(cell, family)).toList();
    return groupByFamily(cells).getOrDefault(family, new TreeMap<>(Bytes.BYTES_COMPARATOR));
  }

  @Override
  public QueryMetrics getMetrics() {
    throw Unsupported.create("query metrics");
  }

  private static NavigableMap<byte[], NavigableMap<byte[], byte[]>> groupByFamily(
      List<Cell> cells) {
    NavigableMap<byte[], NavigableMap<byte[], byte[]>> families =
        new TreeMap<>(Bytes.BYTES_COMPARATOR);
    for (Cell cell : cells) {
      families
          .computeIfAbsent(
              CellUtil.cloneFamily(cell), family -> new TreeMap<>(Bytes.BYTES_COMPARATOR))
          .put(CellUtil.cloneQualifier(cell), CellUtil.cloneValue(cell));
    }
    return families;
  }
}
