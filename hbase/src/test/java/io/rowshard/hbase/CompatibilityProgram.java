package io.rowshard.hbase;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** Uses only HBase's public API, and records each result or exception in a transcript. */
final class CompatibilityProgram {
  private static final TableName TABLE = TableName.valueOf("compatibility");
  private static final TableName ABSENT_TABLE = TableName.valueOf("absent");

  /** As Rowshard columns these sort in the opposite order. */
  private static final byte[] FAMILY = toBytes("a");

  private static final byte[] OTHER_FAMILY = toBytes("a1");
  private static final byte[] ABSENT_FAMILY = toBytes("absent");
  private static final byte[] X = toBytes("x");
  private static final byte[] Y = toBytes("y:\0");

  private interface Action {
    void run() throws Exception;
  }

  private final Connection connection;
  private final List<String> transcript = new ArrayList<>();

  CompatibilityProgram(Connection connection) {
    this.connection = connection;
  }

  List<String> run() throws Exception {
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(TABLE)) {
      createTable(admin);
      putAndGet(table);
      scan(table);
      incrementAndAppend(table);
      batch(table);
      delete(table);
      mutateInBuffer(table);
      runRandomOperations(table);
      perform("flush", () -> admin.flush(TABLE));
      record("scan after flush", () -> table.getScanner(new Scan().setLimit(40)));
      deleteTable(admin, table);
    }
    return transcript;
  }

  private void createTable(Admin admin) {
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(TABLE)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY))
            .build();
    record("exists before create", () -> admin.tableExists(TABLE));
    perform(
        "create", () -> admin.createTable(descriptor, new byte[][] {toBytes("r5"), toBytes("r3")}));
    perform("create again", () -> admin.createTable(descriptor));
    record("exists", () -> admin.tableExists(TABLE));
    record("available", () -> admin.isTableAvailable(TABLE));
    record("listed", () -> List.of(admin.listTableNames()).contains(TABLE));
    record("families", () -> admin.getDescriptor(TABLE).getColumnFamilyNames());
    record("absent descriptor", () -> admin.getDescriptor(ABSENT_TABLE));
    record("get of absent table", () -> connection.getTable(ABSENT_TABLE).get(createGet("r1")));
    perform(
        "put to absent table", () -> connection.getTable(ABSENT_TABLE).put(createPut("r1", "v")));
  }

  private void putAndGet(Table table) {
    perform(
        "put",
        () ->
            table.put(
                createPut("r1", "one")
                    .addColumn(FAMILY, Y, new byte[0])
                    .addColumn(OTHER_FAMILY, null, toBytes("\377"))));
    perform(
        "put list",
        () ->
            table.put(
                Stream.of("r2", "r3", "r4", "r5", "r50", "r6")
                    .map(row -> createPut(row, row))
                    .toList()));
    perform(
        "put other family", () -> table.put(new Put(toBytes("r7")).addColumn(OTHER_FAMILY, X, X)));
    perform("overwrite", () -> table.put(createPut("r2", "two")));
    perform(
        "put same column twice",
        () -> table.put(createPut("r6", "first").addColumn(FAMILY, X, toBytes("last"))));
    perform("put without columns", () -> table.put(new Put(toBytes("r1"))));
    perform(
        "put absent family",
        () -> table.put(new Put(toBytes("r1")).addColumn(ABSENT_FAMILY, X, X)));
    record("get", () -> table.get(createGet("r1")));
    record("get value", () -> table.get(createGet("r1")).getValue(FAMILY, X));
    record("get family map", () -> table.get(createGet("r1")).getFamilyMap(FAMILY).keySet());
    record("get family", () -> table.get(createGet("r1").addFamily(OTHER_FAMILY)));
    record("get column", () -> table.get(createGet("r1").addColumn(FAMILY, Y)));
    record("get absent column", () -> table.get(createGet("r2").addColumn(FAMILY, Y)));
    record("get absent family", () -> table.get(createGet("r1").addFamily(ABSENT_FAMILY)));
    record("get list", () -> table.get(List.of(createGet("r6"), createGet("r0"), createGet("r2"))));
    record("exists column", () -> table.exists(createGet("r2").addColumn(FAMILY, Y)));
    record(
        "exists list",
        () -> Arrays.toString(table.exists(List.of(createGet("r1"), createGet("r0")))));
  }

  private void scan(Table table) {
    record("scan", () -> table.getScanner(new Scan()));
    record("scan family", () -> table.getScanner(OTHER_FAMILY));
    record("scan column", () -> table.getScanner(FAMILY, Y));
    for (boolean includeStart : new boolean[] {true, false}) {
      for (boolean includeStop : new boolean[] {true, false}) {
        record(
            "scan r3 " + includeStart + " r5 " + includeStop,
            () ->
                table.getScanner(
                    new Scan()
                        .withStartRow(toBytes("r3"), includeStart)
                        .withStopRow(toBytes("r5"), includeStop)));
      }
    }
    record("scan one row", () -> table.getScanner(new Scan(createGet("r4"))));
    record(
        "scan empty interval",
        () -> table.getScanner(new Scan().withStartRow(toBytes("r4")).withStopRow(toBytes("r4"))));
    record(
        "scan prefix",
        () -> table.getScanner(new Scan().setStartStopRowForPrefixScan(toBytes("r5"))));
    record(
        "scan limit",
        () -> table.getScanner(new Scan().withStartRow(toBytes("r2")).setLimit(3).setCaching(1)));
    record(
        "scan limit with family",
        () -> table.getScanner(new Scan().addFamily(OTHER_FAMILY).setLimit(2)));
  }

  private void incrementAndAppend(Table table) {
    record("increment absent", () -> table.incrementColumnValue(toBytes("c"), FAMILY, X, 5));
    record(
        "increment",
        () ->
            table.increment(
                new Increment(toBytes("c"))
                    .addColumn(OTHER_FAMILY, Y, 2)
                    .addColumn(FAMILY, X, -7)));
    record("increment by zero", () -> table.incrementColumnValue(toBytes("c"), FAMILY, X, 0));
    record(
        "increment without result",
        () ->
            table.increment(
                new Increment(toBytes("c")).addColumn(FAMILY, X, 1).setReturnResults(false)));
    record("increment text", () -> table.incrementColumnValue(toBytes("r1"), FAMILY, X, 1));
    record("append absent", () -> table.append(createAppend("l", "ab")));
    record("append", () -> table.append(createAppend("l", "cd").addColumn(OTHER_FAMILY, Y, X)));
    record(
        "append without result",
        () -> table.append(createAppend("l", "ef").setReturnResults(false)));
    record("get after changes", () -> table.get(List.of(createGet("c"), createGet("l"))));
  }

  private void batch(Table table) {
    List<Row> actions =
        List.of(
            createPut("b1", "v"),
            createGet("r4"),
            new Increment(toBytes("b2")).addColumn(FAMILY, X, 3),
            new Put(toBytes("z")).addColumn(ABSENT_FAMILY, X, X),
            createAppend("b3", "s"),
            new Delete(toBytes("r50")));
    Object[] results = new Object[actions.size()];
    perform("batch with one failure", () -> table.batch(actions, results));
    record("batch results", () -> results);
    perform("empty batch", () -> table.batch(List.of(), new Object[0]));
  }

  private void delete(Table table) {
    perform("delete column", () -> table.delete(new Delete(toBytes("r1")).addColumns(FAMILY, X)));
    perform(
        "delete latest version",
        () -> table.delete(new Delete(toBytes("r1")).addColumn(FAMILY, Y)));
    perform(
        "delete all families",
        () -> table.delete(new Delete(toBytes("l")).addFamily(FAMILY).addFamily(OTHER_FAMILY)));
    List<Delete> deletes =
        new ArrayList<>(List.of(new Delete(toBytes("r3")), new Delete(toBytes("r0"))));
    perform("delete list", () -> table.delete(deletes));
    record("deletes remaining", deletes::size);
    record("scan after deletes", () -> table.getScanner(new Scan()));
  }

  private void mutateInBuffer(Table table) throws IOException {
    try (BufferedMutator mutator = connection.getBufferedMutator(TABLE)) {
      for (int index = 0; index < 2_000; index++) {
        mutator.mutate(createPut("s" + index, "v" + index));
        if (index % 20 == 0) {
          mutator.mutate(new Increment(toBytes("m")).addColumn(FAMILY, X, index));
        }
      }
      mutator.flush();
      record(
          "buffered rows",
          () -> table.getScanner(new Scan().withStartRow(toBytes("s"))).next(5_000).length);
      record("buffered counter", () -> table.get(createGet("m")));
      mutator.mutate(createPut("n", "saved by close"));
    }
    record("row saved by close", () -> table.get(createGet("n")));

    Put invalidPut = new Put(toBytes("o")).addColumn(ABSENT_FAMILY, X, X);
    Increment invalidIncrement = new Increment(toBytes("r4")).addColumn(FAMILY, X, 1);
    for (Mutation invalid : List.of(invalidPut, invalidIncrement)) {
      perform(
          "buffered failure",
          () -> {
            try (BufferedMutator mutator = connection.getBufferedMutator(TABLE)) {
              mutator.mutate(invalid);
            }
          });
    }
    List<Object> reported = new ArrayList<>();
    try (BufferedMutator mutator =
        connection.getBufferedMutator(
            new BufferedMutatorParams(TABLE)
                .listener((failure, unused) -> reported.add(failure)))) {
      mutator.mutate(List.of(invalidPut, createPut("p", "valid")));
    }
    record("listener", () -> reported);
    record("row beside a failure", () -> table.get(createGet("p")));
  }

  private void runRandomOperations(Table table) throws IOException {
    Random random = new Random(1);
    for (int step = 0; step < 300; step++) {
      String row = "r" + random.nextInt(10) + "x";
      byte[] key = toBytes(row);
      switch (random.nextInt(8)) {
        case 0 -> table.put(createPut(row, "v" + step));
        case 1 -> table.delete(new Delete(key));
        case 2 -> table.delete(new Delete(key).addColumns(FAMILY, X));
        case 3, 4 -> table.incrementColumnValue(key, OTHER_FAMILY, Y, random.nextInt(100) - 50L);
        case 5, 6 -> table.append(createAppend(row, "+" + step));
        default -> record("random get " + step, () -> table.get(createGet(row)));
      }
      // In HBase a delete hides a later write of the same millisecond.
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
    }
  }

  private void deleteTable(Admin admin, Table table) {
    perform("delete enabled table", () -> admin.deleteTable(TABLE));
    perform("disable", () -> admin.disableTable(TABLE));
    perform("disable again", () -> admin.disableTable(TABLE));
    record("get of disabled table", () -> table.get(createGet("r4")));
    perform("enable", () -> admin.enableTable(TABLE));
    record("get of enabled table", () -> table.get(createGet("r4")));
    perform("disable for deletion", () -> admin.disableTable(TABLE));
    perform("delete table", () -> admin.deleteTable(TABLE));
    record("exists after deletion", () -> admin.tableExists(TABLE));
  }

  private void perform(String label, Action action) {
    record(
        label,
        () -> {
          action.run();
          return "ok";
        });
  }

  private void record(String label, Callable<Object> query) {
    String outcome;
    try {
      outcome = format(query.call());
    } catch (Exception e) {
      outcome = format(e);
    }
    transcript.add(label + ": " + outcome);
  }

  private static String format(Object value) {
    if (value instanceof Result result) {
      return result.isEmpty() ? "empty" : format(result.getRow()) + format(result.rawCells());
    } else if (value instanceof Cell cell) {
      return format(CellUtil.cloneFamily(cell))
          + "/"
          + format(CellUtil.cloneQualifier(cell))
          + "="
          + format(CellUtil.cloneValue(cell));
    } else if (value instanceof RetriesExhaustedWithDetailsException batch) {
      return "failed rows "
          + format(
              IntStream.range(0, batch.getNumExceptions())
                  .mapToObj(index -> batch.getRow(index).getRow())
                  .toList())
          + format(batch.getCauses());
    } else if (value instanceof Throwable) {
      return value.getClass().getSimpleName();
    } else if (value instanceof byte[] bytes) {
      return Bytes.toStringBinary(bytes);
    } else if (value instanceof Object[] array) {
      return format(Arrays.asList(array));
    } else if (value instanceof Iterable<?> elements) {
      List<String> formatted = new ArrayList<>();
      elements.forEach(element -> formatted.add(format(element)));
      return formatted.toString();
    }
    return String.valueOf(value);
  }

  private static Put createPut(String row, String value) {
    return new Put(toBytes(row)).addColumn(FAMILY, X, toBytes(value));
  }

  private static Append createAppend(String row, String suffix) {
    return new Append(toBytes(row)).addColumn(FAMILY, X, toBytes(suffix));
  }

  private static Get createGet(String row) {
    return new Get(toBytes(row));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}
