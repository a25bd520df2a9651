package io.rowshard.kafka;

import static io.rowshard.kafka.ConnectCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.cli.LocalCluster;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes the same rows alternately with Java clients and with as many tasks of the sink, and prints
 * their rates. The arguments are an absent directory, the plugin's directory, the number of rows,
 * the number of tasks, and workloads.
 */
final class SinkBenchmark {
  private enum Workload {
    /** Puts of 1 KB without idempotency keys. */
    PUT,
    KEYED_PUT,
    /** Keyed increments of 10,000 rows with uneven traffic. */
    INCREMENT
  }

  private static final int ROUND_COUNT = 4;
  private static final int ACCOUNT_COUNT = 10_000;
  private static final int VALUE_BYTES = 1000;
  private static final byte[] UNBOUNDED = {};

  private final LocalCluster cluster;
  private final ConnectCluster connect;
  private final RowshardClient client;
  private final Workload workload;
  private final int rowCount;
  private final int taskCount;
  private final long startMillis = System.currentTimeMillis();
  private final byte[][] values = new byte[4096][];

  private SinkBenchmark(
      LocalCluster cluster,
      ConnectCluster connect,
      RowshardClient client,
      Workload workload,
      int rowCount,
      int taskCount) {
    this.cluster = cluster;
    this.connect = connect;
    this.client = client;
    this.workload = workload;
    this.rowCount = rowCount;
    this.taskCount = taskCount;
    Random random = new Random(1);
    for (int i = 0; i < values.length; i++) {
      byte[] bytes = new byte[VALUE_BYTES * 3 / 4];
      random.nextBytes(bytes);
      values[i] = Base64.getEncoder().encode(bytes);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]).toAbsolutePath());
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("rowshard"))
                .serverCount(3)
                .basePort(ConnectCluster.ROWSHARD_BASE_PORT)
                .setting("memory", "2GiB")
                .build();
        ConnectCluster connect =
            new ConnectCluster(
                directory.resolve("kafka"), Path.of(arguments[1]), "-Xms1g", "-Xmx1g");
        RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      cluster.start();
      connect.startBroker();
      connect.startWorker(0);
      for (String name : List.of(arguments).subList(4, arguments.length)) {
        new SinkBenchmark(
                cluster,
                connect,
                client,
                Workload.valueOf(name),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]))
            .runRounds();
      }
    }
  }

  /** The first round warms up the JVMs. */
  private void runRounds() throws Exception {
    produceRecords();
    for (int round = 0; round < ROUND_COUNT; round++) {
      double clientRate = measureRate("client-" + workload + round, this::runClients);
      double sinkRate = measureRate("sink-" + workload + round, this::runSink);
      if (round > 0) {
        System.out.printf(
            "%s tasks=%d client=%.0f sink=%.0f rows/s ratio=%.2f%n",
            workload, taskCount, clientRate, sinkRate, sinkRate / clientRate);
      }
    }
    connect.deleteTopic(workload.name());
  }

  private interface Load {
    void writeRows(String table) throws Exception;
  }

  /** Takes the time from the servers' timestamps, which excludes a connector's start and commit. */
  private double measureRate(String table, Load load) throws Exception {
    client
        .admin()
        .createTable(
            table, IntStream.range(1, 10).mapToObj(i -> new byte[] {(byte) ('0' + i)}).toList());
    load.writeRows(table);
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = 0;
    long savedCount = 0;
    try (RowScanner rows = client.scan(table, UNBOUNDED, UNBOUNDED)) {
      for (Row row : rows) {
        savedCount += workload == Workload.INCREMENT ? row.getLong("v") : 1;
        firstMillis = Math.min(firstMillis, row.getTimestamp("v"));
        lastMillis = Math.max(lastMillis, row.getTimestamp("v"));
      }
    }
    assertThat(savedCount).isEqualTo(rowCount);
    client.admin().dropTable(table);
    return rowCount * 1000.0 / (lastMillis - firstMillis);
  }

  private void runClients(String table) {
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(cluster.getBootstrapServers())
            .overflowPolicy(OverflowPolicy.BLOCK)
            .build();
    IntStream.range(0, taskCount)
        .mapToObj(
            partition ->
                CompletableFuture.runAsync(
                    () -> {
                      try (RowshardClient taskClient = RowshardClient.connect(config);
                          RowWriter writer = taskClient.createWriter()) {
                        for (int index = partition; index < rowCount; index += taskCount) {
                          var unused = writer.write(createMutation(table, index));
                        }
                      }
                    },
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void runSink(String table) throws Exception {
    Map<String, String> settings =
        TestSettings.createConnectorSettings(
            cluster.getBootstrapServers(),
            workload.name(),
            "tasks.max=" + taskCount,
            "consumer.override.receive.buffer.bytes=-1",
            "consumer.override.max.partition.fetch.bytes=4194304",
            "rowshard.table=" + table,
            "rowshard.operation=" + (workload == Workload.INCREMENT ? "increment" : "put"),
            "rowshard.exactly.once=" + (workload != Workload.PUT));
    connect.sendCommand("PUT", "/connectors/" + table + "/config", settings);
    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(table) == rowCount);
    connect.sendCommand("DELETE", "/connectors/" + table, Map.of());
  }

  private void produceRecords() throws Exception {
    connect.createTopic(workload.name(), taskCount);
    try (KafkaProducer<String, String> producer = connect.createProducer()) {
      for (int index = 0; index < rowCount; index++) {
        String value =
            workload == Workload.INCREMENT ? "1" : '"' + new String(getValue(index), UTF_8) + '"';
        var unused =
            producer.send(
                new ProducerRecord<>(
                    workload.name(),
                    index % taskCount,
                    startMillis,
                    createKey(index),
                    "{\"v\":" + value + "}"));
      }
    }
  }

  private Mutation createMutation(String table, int index) {
    byte[] key = createKey(index).getBytes(UTF_8);
    if (workload == Workload.PUT) {
      return new Put(table, key).add("v", getValue(index));
    }
    byte[] position = (workload + "/0/" + index + "/" + startMillis).getBytes(UTF_8);
    return workload == Workload.INCREMENT
        ? new Increment(table, key).add("v", 1).idempotencyKey(position, startMillis)
        : new RowMutations(table, key)
            .add(new Put(table, key).add("v", getValue(index)))
            .idempotencyKey(position, startMillis);
  }

  /**
   * A counter keeps only its last timestamp, so the first rows are written once, and mark the
   * start.
   */
  private String createKey(int index) {
    if (workload != Workload.INCREMENT || index < taskCount) {
      return index % 10 + "/" + index;
    }
    double uniform = Integer.toUnsignedLong(index * 0x9E3779B9) / 0x1p32;
    int account = (int) (ACCOUNT_COUNT * uniform * uniform * uniform);
    return account % 10 + "-" + account;
  }

  private byte[] getValue(int index) {
    return values[index % values.length];
  }
}
