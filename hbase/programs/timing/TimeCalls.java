import io.rowshard.client.Condition;
import io.rowshard.client.Mutation;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Prints the median time and the loopback bytes of each call, for three alternating rounds on HBase,
 * the adapter and the client. Each call has new random arguments, and all three must return the
 * same result for them. The arguments are the adapter's settings file and a pattern of call names.
 */
public final class TimeCalls {
  /** Returns a checksum of its result. */
  private interface Call {
    long run(Random random) throws IOException;
  }

  private interface TableCall {
    long run(Table table, Random random) throws IOException;
  }

  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final byte[] UNBOUNDED = {};
  private static final int WIDE_ROW_COUNT = 500;
  private static final int WIDE_COLUMN_COUNT = 1_000;
  private static final int DEVICE_COUNT = 100;
  private static final int DEVICE_ROW_COUNT = 1_000;
  private static final long FIRST_TIMESTAMP = 1_700_000_000_000L;
  private static final long ROUND_NANOS = 1_500_000_000L;
  private static final int WARM_UP_ROUND_COUNT = 3;
  private static final int ROUND_COUNT = 3;

  private static final byte[][] QUALIFIERS =
      createArrays(WIDE_COLUMN_COUNT, index -> "c%03d".formatted(index));
  private static final byte[][] COLUMNS =
      createArrays(WIDE_COLUMN_COUNT, index -> "d:c%03d".formatted(index));
  private static final byte[][] DEVICES =
      createArrays(DEVICE_COUNT, index -> "device-%03d#".formatted(index));
  private static final byte[][] ROW_KEYS =
      createArrays(DEVICE_ROW_COUNT, index -> "%08d".formatted(index));

  private static Connection hbase;
  private static Connection adapter;
  private static RowshardClient client;
  private static String namePattern;

  public static void main(String[] arguments) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.addResource(Path.of(arguments[0]).toUri().toURL());
    namePattern = arguments[1];
    try (Connection hbaseConnection = ConnectionFactory.createConnection();
        Connection adapterConnection = ConnectionFactory.createConnection(configuration);
        RowshardClient rowshard =
            RowshardClient.connect(configuration.get("rowshard.bootstrap.servers"))) {
      hbase = hbaseConnection;
      adapter = adapterConnection;
      client = rowshard;
      for (String table : List.of("wide", "wide_unflushed", "devices", "writes")) {
        loadTable(hbase, table);
        loadTable(adapter, table);
      }
      System.out.println("| Call | HBase, ms | Adapter, ms | Client, ms | Bytes of each |");
      timeWideReads("wide_unflushed");
      timeWideReads("wide");
      timeDeviceReads();
      timeWrites(1);
      timeWrites(WIDE_COLUMN_COUNT);
    }
  }

  private static byte[][] createArrays(int count, IntFunction<String> format) {
    return IntStream.range(0, count).mapToObj(format).map(Bytes::toBytes).toArray(byte[][]::new);
  }

  private static void loadTable(Connection connection, String table) throws IOException {
    TableName name = TableName.valueOf(table);
    try (Admin admin = connection.getAdmin()) {
      if (admin.tableExists(name)) {
        return;
      }
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
      Random random = new Random(1);
      try (BufferedMutator mutator = connection.getBufferedMutator(name)) {
        if (table.equals("devices")) {
          for (int index = 0; index < DEVICE_COUNT * DEVICE_ROW_COUNT; index++) {
            int time = index / DEVICE_COUNT;
            byte[] key = Bytes.add(DEVICES[index % DEVICE_COUNT], ROW_KEYS[time]);
            mutator.mutate(createPut(key, FIRST_TIMESTAMP + time, 1, 200, random));
          }
        } else {
          for (int index = 0; index < WIDE_ROW_COUNT; index++) {
            mutator.mutate(
                createPut(ROW_KEYS[index], FIRST_TIMESTAMP, WIDE_COLUMN_COUNT, 64, random));
          }
        }
      }
      if (!table.endsWith("unflushed")) {
        admin.flush(name);
      }
    }
  }

  private static void timeWideReads(String table) throws IOException {
    timeCall(
        "3 of 1,000 columns of 500 rows",
        table,
        (rows, random) -> {
          Scan scan = new Scan();
          chooseColumns(random).forEach(index -> scan.addColumn(FAMILY, QUALIFIERS[index]));
          return scanRows(rows, scan);
        },
        random -> scanRows(table, UNBOUNDED, selectColumns(random)));
    timeCall(
        "100 adjacent columns of 500 rows",
        table,
        (rows, random) -> {
          int index = random.nextInt(WIDE_COLUMN_COUNT - 100);
          return scanRows(
              rows,
              new Scan()
                  .setFilter(
                      new ColumnRangeFilter(
                          QUALIFIERS[index], true, QUALIFIERS[index + 100], false)));
        },
        random -> {
          int index = random.nextInt(WIDE_COLUMN_COUNT - 100);
          return scanRows(
              table,
              UNBOUNDED,
              ReadOptions.DEFAULT.withColumnRange(COLUMNS[index], COLUMNS[index + 100]));
        });
    timeCall(
        "All columns of 500 rows",
        table,
        (rows, random) -> scanRows(rows, new Scan()),
        random -> scanRows(table, UNBOUNDED, ReadOptions.DEFAULT));
    timeKeyScan("Keys of 500 rows", table);
    for (int rowCount : new int[] {1, WIDE_ROW_COUNT}) {
      timeCall(
          "Get 3 columns of %d rows".formatted(rowCount),
          table,
          (rows, random) -> {
            List<Integer> columns = chooseColumns(random);
            List<Get> gets = chooseWideKeys(random, rowCount).stream().map(Get::new).toList();
            gets.forEach(get -> columns.forEach(index -> get.addColumn(FAMILY, QUALIFIERS[index])));
            return getRows(rows, gets);
          },
          random -> {
            ReadOptions options = selectColumns(random);
            return getRows(table, chooseWideKeys(random, rowCount), options);
          });
    }
  }

  private static void timeDeviceReads() throws IOException {
    for (int rowCount : new int[] {10, DEVICE_ROW_COUNT}) {
      timeCall(
          "A device's latest %d rows".formatted(rowCount),
          "devices",
          (rows, random) -> {
            byte[] device = chooseDevice(random);
            return scanRows(
                rows,
                new Scan()
                    .withStartRow(RowKeys.getPrefixEnd(device), false)
                    .withStopRow(device)
                    .setReversed(true)
                    .setLimit(rowCount));
          },
          random ->
              scanRows(
                  "devices",
                  chooseDevice(random),
                  ReadOptions.DEFAULT.withReversed().withRowLimit(rowCount)));
    }
    for (int rowCount : new int[] {1, 10, 1_000}) {
      timeCall(
          "Get %d rows".formatted(rowCount),
          "devices",
          (rows, random) ->
              getRows(rows, chooseDeviceKeys(random, rowCount).stream().map(Get::new).toList()),
          random -> getRows("devices", chooseDeviceKeys(random, rowCount), ReadOptions.DEFAULT));
    }
    timeKeyScan("Keys of 100,000 rows", "devices");
    timeCall(
        "A time range with 1,000 of 100,000 rows",
        "devices",
        (rows, random) -> {
          long startMillis = FIRST_TIMESTAMP + random.nextInt(DEVICE_ROW_COUNT - 10);
          return scanRows(rows, new Scan().setTimeRange(startMillis, startMillis + 10));
        },
        random -> {
          long startMillis = FIRST_TIMESTAMP + random.nextInt(DEVICE_ROW_COUNT - 10);
          return scanRows(
              "devices", UNBOUNDED, ReadOptions.DEFAULT.withTimeRange(startMillis, startMillis + 10));
        });
    timeCall(
        "100,000 rows in reverse",
        "devices",
        (rows, random) -> scanRows(rows, new Scan().setReversed(true)),
        random -> scanRows("devices", UNBOUNDED, ReadOptions.DEFAULT.withReversed()));
    timeCall(
        "A value filter that keeps 400 of 100,000 rows",
        "devices",
        (rows, random) ->
            scanRows(
                rows,
                new Scan()
                    .setFilter(
                        new SingleColumnValueFilter(
                            FAMILY, QUALIFIERS[0], CompareOperator.LESS, new byte[] {1}))),
        random ->
            scanRows(
                "devices",
                UNBOUNDED,
                ReadOptions.DEFAULT.withoutRowsWhere(
                    Condition.isGreaterOrEqual(COLUMNS[0], new byte[] {1}))));
  }

  private static void timeKeyScan(String name, String table) throws IOException {
    timeCall(
        name,
        table,
        (rows, random) ->
            scanRows(
                rows,
                new Scan().setFilter(new FilterList(new FirstKeyOnlyFilter(), new KeyOnlyFilter()))),
        random -> scanRows(table, UNBOUNDED, ReadOptions.DEFAULT.withKeysOnly().withColumnLimit(1)));
  }

  private static void timeWrites(int cellCount) throws IOException {
    String suffix = " of %d cells".formatted(cellCount);
    timeCall(
        "Put with a timestamp" + suffix,
        "writes",
        (rows, random) -> {
          rows.put(createPut(chooseWideKey(random), FIRST_TIMESTAMP, cellCount, 64, random));
          return 1;
        },
        random ->
            write(
                createClientPut(chooseWideKey(random), cellCount, random)
                    .timestamp(FIRST_TIMESTAMP)));
    timeCall(
        "Conditional put" + suffix,
        "writes",
        (rows, random) -> {
          byte[] key = chooseWideKey(random);
          CheckAndMutate put =
              CheckAndMutate.newBuilder(key)
                  .ifNotExists(FAMILY, FAMILY)
                  .build(createPut(key, Long.MAX_VALUE, cellCount, 64, random));
          return rows.checkAndMutate(put).isSuccess() ? 1 : 0;
        },
        random ->
            write(
                createClientPut(chooseWideKey(random), cellCount, random)
                    .condition(Condition.isAbsent("d:d"))));
    timeCall(
        "Atomic family delete and put" + suffix,
        "writes",
        (rows, random) -> {
          byte[] key = chooseWideKey(random);
          Put put = createPut(key, Long.MAX_VALUE, cellCount, 64, random);
          rows.mutateRow(RowMutations.of(List.of(new Delete(key).addFamily(FAMILY), put)));
          return 1;
        },
        random -> {
          byte[] key = chooseWideKey(random);
          return write(
              new io.rowshard.client.RowMutations("writes", key)
                  .add(
                      new io.rowshard.client.Delete("writes", key)
                          .addRange(Bytes.toBytes("d:"), Bytes.toBytes("d;")))
                  .add(createClientPut(key, cellCount, random)));
        });
  }

  private static void timeCall(String call, String table, TableCall tableCall, Call clientCall)
      throws IOException {
    String name = table + ": " + call;
    if (!name.matches(namePattern)) {
      return;
    }
    try (Table hbaseTable = hbase.getTable(TableName.valueOf(table));
        Table adapterTable = adapter.getTable(TableName.valueOf(table))) {
      List<Series> allSeries =
          List.of(
              new Series(random -> tableCall.run(hbaseTable, random)),
              new Series(random -> tableCall.run(adapterTable, random)),
              new Series(clientCall));
      for (int round = -WARM_UP_ROUND_COUNT; round < ROUND_COUNT; round++) {
        List<Long> expected = allSeries.get(0).runRound(round);
        for (Series series : allSeries.subList(1, allSeries.size())) {
          List<Long> actual = series.runRound(round);
          int count = Math.min(expected.size(), actual.size());
          if (!actual.subList(0, count).equals(expected.subList(0, count))) {
            throw new IllegalStateException(name + ": a result differs from HBase's");
          }
        }
      }
      StringBuilder line = new StringBuilder("| " + name + " | ");
      allSeries.forEach(series -> line.append(String.join("; ", series.medians)).append(" | "));
      allSeries.forEach(series -> line.append(series.byteCount / series.callCount).append(' '));
      System.out.println(line + "|");
    }
  }

  /** The measurements of one call through one interface. */
  private static final class Series {
    final Call call;
    final List<String> medians = new ArrayList<>();
    long byteCount;
    long callCount;

    Series(Call call) {
      this.call = call;
    }

    /** Returns the checksum of each call. A negative {@code round} is not recorded. */
    List<Long> runRound(int round) throws IOException {
      Random random = new Random(round);
      List<Long> checksums = new ArrayList<>();
      List<Long> nanos = new ArrayList<>();
      long startBytes = readLoopbackBytes();
      for (long endNanos = System.nanoTime() + ROUND_NANOS; System.nanoTime() < endNanos; ) {
        long startNanos = System.nanoTime();
        checksums.add(call.run(random));
        nanos.add(System.nanoTime() - startNanos);
      }
      if (round >= 0) {
        byteCount += readLoopbackBytes() - startBytes;
        callCount += nanos.size();
        nanos.sort(null);
        medians.add("%.2f".formatted(nanos.get(nanos.size() / 2) / 1e6));
      }
      return checksums;
    }
  }

  private static long readLoopbackBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .map(line -> line.trim().split("[: ]+"))
        .filter(fields -> fields[0].equals("lo"))
        .mapToLong(fields -> Long.parseLong(fields[1]))
        .sum();
  }

  private static List<Integer> chooseColumns(Random random) {
    return random.ints(0, WIDE_COLUMN_COUNT).distinct().limit(3).boxed().toList();
  }

  private static ReadOptions selectColumns(Random random) {
    return ReadOptions.DEFAULT.withColumns(
        chooseColumns(random).stream().map(index -> COLUMNS[index]).toList());
  }

  /** Devices with a low index are far busier. */
  private static byte[] chooseDevice(Random random) {
    return DEVICES[(int) (DEVICE_COUNT * Math.pow(random.nextDouble(), 3))];
  }

  private static List<byte[]> chooseDeviceKeys(Random random, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> Bytes.add(chooseDevice(random), ROW_KEYS[random.nextInt(DEVICE_ROW_COUNT)]))
        .toList();
  }

  private static byte[] chooseWideKey(Random random) {
    return ROW_KEYS[random.nextInt(WIDE_ROW_COUNT)];
  }

  private static List<byte[]> chooseWideKeys(Random random, int count) {
    return IntStream.range(0, count).mapToObj(index -> chooseWideKey(random)).toList();
  }

  private static byte[] generateValue(int length, Random random) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private static Put createPut(
      byte[] key, long timestamp, int cellCount, int valueBytes, Random random) {
    Put put = new Put(key, timestamp);
    for (int index = 0; index < cellCount; index++) {
      put.addColumn(FAMILY, QUALIFIERS[index], generateValue(valueBytes, random));
    }
    return put;
  }

  private static io.rowshard.client.Put createClientPut(byte[] key, int cellCount, Random random) {
    io.rowshard.client.Put put = new io.rowshard.client.Put("writes", key);
    for (int index = 0; index < cellCount; index++) {
      put.add(COLUMNS[index], generateValue(64, random));
    }
    return put;
  }

  private static long write(Mutation mutation) {
    var result = client.write(mutation);
    client.flush();
    return result.join().isApplied() ? 1 : 0;
  }

  private static long scanRows(Table table, Scan scan) throws IOException {
    try (ResultScanner results = table.getScanner(scan)) {
      return sumResults(results);
    }
  }

  private static long scanRows(String table, byte[] prefix, ReadOptions options) {
    try (var rows = client.scan(table, prefix, RowKeys.getPrefixEnd(prefix), options)) {
      return sumRows(rows);
    }
  }

  private static long getRows(Table table, List<Get> gets) throws IOException {
    return sumResults(
        gets.size() == 1 ? List.of(table.get(gets.get(0))) : Arrays.asList(table.get(gets)));
  }

  private static long getRows(String table, List<byte[]> keys, ReadOptions options) {
    List<Optional<Row>> rows =
        keys.size() == 1
            ? List.of(client.get(table, keys.get(0), options))
            : client.getAll(table, keys, options);
    return sumRows(rows.stream().map(Optional::orElseThrow).toList());
  }

  private static long sumResults(Iterable<Result> results) {
    long checksum = 0;
    for (Result result : results) {
      checksum = addToChecksum(checksum, result.getRow());
      for (Cell cell : result.rawCells()) {
        checksum = addToChecksum(checksum, CellUtil.cloneValue(cell));
      }
    }
    return checksum;
  }

  private static long sumRows(Iterable<Row> rows) {
    long checksum = 0;
    for (Row row : rows) {
      checksum = addToChecksum(checksum, row.getKey());
      for (byte[] value : row.getValues()) {
        checksum = addToChecksum(checksum, value);
      }
    }
    return checksum;
  }

  private static long addToChecksum(long checksum, byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return 31 * checksum + crc.getValue();
  }
}
