package io.rowshard.hbase;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.FamilyFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.InclusiveStopFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.PageFilter;
import org.apache.hadoop.hbase.filter.PrefixFilter;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.filter.RowFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.SkipFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Runs seeded writes, conditions and filtered reads through HBase's API, and records each result.
 */
final class RandomProgram {
  private static final List<String> FAMILIES = List.of("a", "a1");

  /**
   * None is empty: from such a cell, HBase seeks past a family delete and returns deleted cells.
   */
  private static final List<String> QUALIFIERS = List.of("o", "p", "pq", "q", "r");

  private static final List<String> VALUES = List.of("", "u", "v", "w");
  private static final List<CompareOperator> OPERATORS =
      Stream.of(CompareOperator.values())
          .filter(operator -> operator != CompareOperator.NO_OP)
          .toList();

  private final Random random;
  private final long seed;

  /** Increases with each mutation, because in HBase a delete also hides later, older puts. */
  private long timestampMillis = 1_000;

  RandomProgram(long seed) {
    this.seed = seed;
    random = new Random(seed);
  }

  List<String> runSteps(Connection connection, int stepCount) throws IOException {
    TableName name = TableName.valueOf("random-" + seed + "-" + System.currentTimeMillis());
    connection
        .getAdmin()
        .createTable(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamilies(
                    FAMILIES.stream().map(ColumnFamilyDescriptorBuilder::of).toList())
                .build());
    List<String> transcript = new ArrayList<>();
    try (Table table = connection.getTable(name)) {
      for (int step = 0; step < stepCount; step++) {
        transcript.add("seed=" + seed + " step=" + step + " " + runStep(table));
      }
    }
    return transcript;
  }

  private String runStep(Table table) throws IOException {
    byte[] row = chooseRow();
    return switch (random.nextInt(5)) {
      case 0 -> "mutateRow " + formatResult(table.mutateRow(createMutations(row)));
      case 1 -> {
        var action =
            CheckAndMutate.newBuilder(row)
                .ifMatches(
                    chooseBytes(FAMILIES),
                    chooseBytes(QUALIFIERS),
                    chooseOperator(),
                    chooseBytes(VALUES))
                .build(createMutations(row));
        yield "check %s '%s': %s"
            .formatted(
                action.getCompareOp(),
                Bytes.toString(action.getValue()),
                table.checkAndMutate(action).isSuccess());
      }
      case 2 -> {
        Get get = new Get(row).setFilter(createFilter());
        yield "get %s: %s %s"
            .formatted(get.getFilter(), table.exists(get), formatResult(table.get(get)));
      }
      default -> {
        Scan scan = createScan();
        try (ResultScanner scanner = table.getScanner(scan)) {
          yield "scan reversed=%s %s: %s"
              .formatted(
                  scan.isReversed(),
                  scan.getFilter(),
                  Stream.of(scanner.next(100)).map(RandomProgram::formatResult).toList());
        }
      }
    };
  }

  private RowMutations createMutations(byte[] row) throws IOException {
    return RowMutations.of(
        Stream.generate(() -> createMutation(row)).limit(1 + random.nextInt(3)).toList());
  }

  private Mutation createMutation(byte[] row) {
    byte[] family = chooseBytes(FAMILIES);
    long deletedMillis = ++timestampMillis - random.nextInt(100);
    return switch (random.nextInt(16)) {
      case 0 -> new Delete(row, deletedMillis);
      case 1 -> new Delete(row).addFamily(family, deletedMillis);
      case 2 -> new Delete(row).addColumns(family, chooseBytes(QUALIFIERS), deletedMillis);
      default ->
          new Put(row)
              .addColumn(family, chooseBytes(QUALIFIERS), timestampMillis, chooseBytes(VALUES));
    };
  }

  private Scan createScan() throws IOException {
    Scan scan = new Scan().setReversed(random.nextBoolean()).setLimit(1 + random.nextInt(4));
    byte[] start = chooseRow();
    byte[] stop = chooseRow();
    if (Integer.signum(Bytes.compareTo(start, stop)) == (scan.isReversed() ? 1 : -1)) {
      scan.withStartRow(start, random.nextBoolean()).withStopRow(stop, random.nextBoolean());
    }
    switch (random.nextInt(8)) {
      case 0 -> scan.addFamily(chooseBytes(FAMILIES));
      case 1 -> scan.addColumn(chooseBytes(FAMILIES), chooseBytes(QUALIFIERS));
      case 2 -> scan.setTimeRange(timestampMillis - random.nextInt(50), Long.MAX_VALUE);
      case 3 -> scan.setMaxResultsPerColumnFamily(2).setRowOffsetPerColumnFamily(random.nextInt(2));
      default -> {}
    }
    return random.nextInt(5) == 0 ? scan : scan.setFilter(createFilter());
  }

  private Filter createFilter() {
    return switch (random.nextInt(19)) {
      case 0 -> new PrefixFilter(Arrays.copyOf(chooseRow(), 1));
      case 1 -> new PageFilter(1 + random.nextInt(3));
      case 2 -> new KeyOnlyFilter(random.nextBoolean());
      case 3 -> new FirstKeyOnlyFilter();
      case 4 -> new ColumnPrefixFilter(chooseBytes(QUALIFIERS));
      case 5 ->
          new ColumnRangeFilter(
              Bytes.toBytes("p"), random.nextBoolean(), Bytes.toBytes("q"), random.nextBoolean());
      case 6 -> new ColumnPaginationFilter(1 + random.nextInt(3), random.nextInt(3));
      case 7 ->
          new SingleColumnValueFilter(
              chooseBytes(FAMILIES),
              chooseBytes(QUALIFIERS),
              chooseOperator(),
              chooseBytes(VALUES));
      case 8 -> createValueFilter();
      case 9 ->
          new QualifierFilter(chooseOperator(), new BinaryComparator(chooseBytes(QUALIFIERS)));
      case 10 -> new FamilyFilter(chooseOperator(), new BinaryComparator(chooseBytes(FAMILIES)));
      case 11 -> new RowFilter(chooseOperator(), new BinaryComparator(chooseRow()));
      case 12 -> new InclusiveStopFilter(chooseRow());
      case 13 -> new SkipFilter(createValueFilter());
      case 14 -> new WhileMatchFilter(createValueFilter());
      case 15 -> new FilterList(FilterList.Operator.MUST_PASS_ONE, createFilter(), createFilter());
      default -> new FilterList(createFilter(), createFilter());
    };
  }

  private Filter createValueFilter() {
    return new ValueFilter(chooseOperator(), new BinaryComparator(chooseBytes(VALUES)));
  }

  private CompareOperator chooseOperator() {
    return OPERATORS.get(random.nextInt(OPERATORS.size()));
  }

  private byte[] chooseRow() {
    return Bytes.toBytes("%d%d".formatted(random.nextInt(3), random.nextInt(3)));
  }

  private byte[] chooseBytes(List<String> choices) {
    return Bytes.toBytes(choices.get(random.nextInt(choices.size())));
  }

  private static String formatResult(Result result) {
    return result.isEmpty()
        ? "empty"
        : Bytes.toString(result.getRow())
            + Stream.of(result.rawCells()).map(RandomProgram::formatCell).toList();
  }

  private static String formatCell(Cell cell) {
    return "%s:%s@%d=%s"
        .formatted(
            Bytes.toString(CellUtil.cloneFamily(cell)),
            Bytes.toString(CellUtil.cloneQualifier(cell)),
            cell.getTimestamp(),
            Bytes.toStringBinary(CellUtil.cloneValue(cell)));
  }
}
