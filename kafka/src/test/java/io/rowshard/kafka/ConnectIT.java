package io.rowshard.kafka;

import static io.rowshard.kafka.BillingLoad.BILLING;
import static io.rowshard.kafka.BillingLoad.LEDGER;
import static io.rowshard.kafka.ConnectCluster.sendSignal;
import static io.rowshard.kafka.ConnectCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ObjectArrays;
import io.rowshard.cli.LocalCluster;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.Quota;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the packaged plugin in Connect workers, with a broker and a cluster of real processes. */
@Timeout(900)
final class ConnectIT {
  private static final int PHASE_EVENT_COUNT = 50_000;
  private static final int TASK_COUNT = 2;
  private static final String STANDBY_MESSAGE = "No offset is committed";
  private static final String REDELIVERY_MESSAGE = "the task waits for Rowshard";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose private static LocalCluster cluster;
  @AutoClose private static ConnectCluster connect;
  @AutoClose private static RowshardClient client;
  @AutoClose private static KafkaProducer<String, String> producer;

  @BeforeAll
  static void startClusters() throws Exception {
    cluster = ConnectCluster.createRowshardCluster(directory, 4);
    connect =
        new ConnectCluster(
            directory.resolve("kafka"), Path.of("target/lib"), ConnectCluster.SMALL_JVM);
    cluster.start();
    connect.startBroker();
    connect.startWorker(0);
    client = RowshardClient.connect(cluster.getBootstrapServers());
    producer = connect.createProducer();
  }

  @AfterEach
  void deleteConnectors() throws Exception {
    for (String connector : connect.listConnectors()) {
      connect.sendCommand("DELETE", "/connectors/" + connector, Map.of());
    }
  }

  @Test
  void commitsOnlyOffsetsThatTheStandbyHas() throws Exception {
    String topic = "replicated";
    createTopicAndTable(topic, 1);
    try (LocalCluster standby = ConnectCluster.createStandbyCluster(directory)) {
      standby.start();
      try (RowshardClient standbyClient = RowshardClient.connect(standby.getBootstrapServers())) {
        standbyClient.admin().createReplication(topic, cluster.getBootstrapServers());
        createBillingConnector(
            topic, "rowshard.await.standby=true", "rowshard.delivery.timeout.ms=4000");
        sendEvent(topic, "acme", 1, System.currentTimeMillis(), "5");
        waitUntil("the first offset is committed", () -> connect.sumCommittedOffsets(topic) == 1);

        for (LocalNode server : standby.getServers()) {
          server.kill();
        }
        long warningCount = countLogLines(STANDBY_MESSAGE);
        sendEvent(topic, "acme", 2, System.currentTimeMillis(), "7");
        waitUntil("two waits have failed", () -> countLogLines(STANDBY_MESSAGE) > warningCount + 1);
        assertThat(getRow(topic, "acme").getLong("cents")).isEqualTo(12);
        assertThat(connect.sumCommittedOffsets(topic)).isEqualTo(1);

        standby.start();
        waitUntil("the second offset is committed", () -> connect.sumCommittedOffsets(topic) == 2);
        standbyClient.admin().promoteStandby(topic);
        assertThat(standbyClient.get(topic, "acme".getBytes(UTF_8)).orElseThrow().getLong("cents"))
            .isEqualTo(12);
      }
    }
  }

  @Test
  void billsExactlyAndInOrderThroughFaults() throws Throwable {
    connect.startWorker(1);
    createTopicAndTable(BILLING, 6);
    createTopicAndTable(LEDGER, 6);
    // The short timeout and the small buffer make an outage cause UNKNOWN and redelivery.
    createConnector(
        BILLING,
        "tasks.max=" + TASK_COUNT,
        "rowshard.operation=increment",
        "rowshard.columns=cents,events=1",
        "rowshard.idempotency.key=${value.id}",
        "rowshard.event.time=${value.time}",
        "rowshard.delivery.timeout.ms=1000",
        "rowshard.buffer.bytes=2000000");
    createConnector(
        LEDGER,
        "tasks.max=" + TASK_COUNT,
        "rowshard.operation=${value.op}",
        "rowshard.columns=log",
        "rowshard.tombstones=delete",
        "rowshard.delivery.timeout.ms=1000");
    BillingLoad load = new BillingLoad(producer);

    waitForTasks(0, 1);
    for (String connector : List.of(BILLING, LEDGER)) {
      assertThat(connect.fetchTasks(0, connector).findValuesAsText("worker_id"))
          .doesNotHaveDuplicates();
    }

    runPhase(
        load,
        "pause of a worker until its successor has committed",
        () -> {
          long pid = connect.getWorker(1).pid();
          sendSignal("STOP", pid);
          try {
            waitForTasks(0);
            waitForCommits(load);
          } finally {
            sendSignal("CONT", pid);
          }
          waitForTasks(0, 1);
        });
    runPhase(
        load,
        "rebalance of the partitions",
        () -> {
          for (String connector : List.of(BILLING, LEDGER)) {
            connect.sendCommand("POST", "/connectors/" + connector + "/tasks/0/restart", Map.of());
          }
        });
    runPhase(load, "kill of a server", () -> cluster.getServers().get(0).kill());
    runPhase(
        load,
        "outage of the cluster, with a rebalance",
        () -> {
          LocalNode server = cluster.getServers().get(1);
          long pid = server.findProcess().orElseThrow().pid();
          long redeliveryCount = countLogLines(REDELIVERY_MESSAGE);
          sendSignal("STOP", pid);
          try {
            waitUntil(
                "the task pauses its partitions",
                () -> countLogLines(REDELIVERY_MESSAGE) > redeliveryCount);
            assertThat(connect.sumCommittedOffsets(BILLING))
                .isLessThan(load.getBillingRecordCount());
            connect.sendCommand("POST", "/connectors/ledger/tasks/0/restart", Map.of());
          } finally {
            sendSignal("CONT", pid);
          }
          cluster.startNode(cluster.getServers().get(0));
        });
    runPhase(load, "kill of one of two workers", () -> killWorker(1));
    runPhase(
        load,
        "kill and restart of the only worker",
        () -> {
          killWorker(0);
          connect.startWorker(0);
        });

    assertThat(load.getEventCount()).isEqualTo(300_000);
    assertThat(countLogLines("UNKNOWN: ")).isPositive();
    waitForTasks(0);
  }

  @Test
  void billsExactlyUnderAQuota() throws Exception {
    String topic = "throttled";
    int eventCount = 10_000;
    createTopicAndTable(topic, 1);
    client.admin().setQuota(topic, Quota.ofRowsPerSecond(1_000));
    long nowMillis = System.currentTimeMillis();
    for (int id = 0; id < eventCount; id++) {
      String event = "{\"id\":%d,\"time\":%d,\"cents\":1}".formatted(id, nowMillis);
      String account = id % 2 == 0 ? "hot" : BillingLoad.formatKey(id % 1_000);
      var unused = producer.send(new ProducerRecord<>(topic, account, event));
    }
    producer.flush();
    long startNanos = System.nanoTime();
    createBillingConnector(topic);

    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(topic) == eventCount);

    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    System.out.printf(
        "event_count=%d took %d ms under the quota%n", eventCount, elapsed.toMillis());
    assertThat(elapsed).isGreaterThan(Duration.ofSeconds(8));
    assertThat(getRow(topic, "hot").getLong("cents")).isEqualTo(eventCount / 2);
    for (int index = 1; index < 1_000; index += 2) {
      assertThat(getRow(topic, BillingLoad.formatKey(index)).getLong("cents")).isEqualTo(10);
    }
  }

  @Test
  void invalidRecordsGoToTheDeadLetterQueue() throws Exception {
    String topic = "tolerant";
    createTopicAndTable(topic, 1);
    connect.createTopic("rejected", 1);
    createBillingConnector(
        topic,
        "errors.tolerance=all",
        "rowshard.skip.expired=true",
        "errors.deadletterqueue.topic.name=rejected",
        "errors.deadletterqueue.context.headers.enable=true");
    long nowMillis = System.currentTimeMillis();
    sendEvent(topic, "a", 1, nowMillis, "5");
    sendEvent(topic, "a", 2, nowMillis, "1.5");
    sendEvent(topic, "a", 1, nowMillis, "6");
    sendEvent(topic, "a", 3, nowMillis - Duration.ofHours(25).toMillis(), "7");
    sendEvent(topic, "k".repeat(5000), 4, nowMillis, "8");
    sendEvent(topic, "a", 5, nowMillis, "" + Long.MAX_VALUE);
    producer.send(new ProducerRecord<>(topic, "a", "{\"cents\":9}")).get();
    producer.send(new ProducerRecord<>(topic, "a", null)).get();
    sendEvent(topic, "a", 6, nowMillis, "10");
    sendEvent(topic, "a", 7, nowMillis, "18446744073709551621");
    sendEvent(topic, "a", 8, nowMillis, "1.00000000000000000001");
    sendEvent(topic, "a", 9, nowMillis, "1,\"cents\":2");

    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(topic) == 12);

    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(15);
    Map<String, String> errorsByOffset = readDeadLetters("rejected");
    assertThat(errorsByOffset).containsOnlyKeys("1", "2", "3", "4", "5", "6", "7", "9", "10", "11");
    assertThat(errorsByOffset.get("1")).contains("the delta of cents is '1.5'");
    assertThat(errorsByOffset.get("2")).contains("KEY_CONFLICT");
    assertThat(errorsByOffset.get("3")).contains("KEY_EXPIRED");
    assertThat(errorsByOffset.get("4")).contains("INVALID_ARGUMENT", "5000");
    assertThat(errorsByOffset.get("5")).contains("overflow");
    assertThat(errorsByOffset.get("6")).contains("${value.id} is absent");
    assertThat(errorsByOffset.get("7")).contains(SinkConfig.TOMBSTONES);
    assertThat(errorsByOffset.get("9")).contains("cents is '18446744073709551621'");
    assertThat(errorsByOffset.get("10")).contains("cents is '1.00000000000000000001'");
    assertThat(errorsByOffset.get("11")).contains("Duplicate field 'cents'");
  }

  @Test
  void deadLetterHasNoEffectInAReplay() throws Exception {
    String topic = "replayed";
    createTopicAndTable(topic, 1);
    connect.createTopic("replayed-rejected", 1);
    createBillingConnector(
        topic,
        "errors.tolerance=all",
        "errors.deadletterqueue.topic.name=replayed-rejected",
        "errors.deadletterqueue.context.headers.enable=true");
    long nowMillis = System.currentTimeMillis();
    sendEvent(topic, "a", 1, nowMillis, "" + Long.MAX_VALUE);
    sendEvent(topic, "a", 2, nowMillis, "100");
    sendEvent(topic, "a", 3, nowMillis, "" + (7 - Long.MAX_VALUE));
    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(topic) == 3);
    assertThat(readDeadLetters("replayed-rejected").get("1")).contains("overflow");

    resetOffsets(topic);
    connect.sendCommand("PUT", "/connectors/" + topic + "/resume", Map.of());
    waitUntil("the replay is committed", () -> connect.sumCommittedOffsets(topic) == 3);

    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(7);
    assertThat(readDeadLetters("replayed-rejected")).containsOnlyKeys("1");
    assertThat(readDeadLetters("replayed-rejected").get("1")).contains("an earlier delivery");
  }

  @Test
  void recordThatTheDeadLetterQueueRefusesIsNotCommitted() throws Exception {
    String topic = "oversized";
    createTopicAndTable(topic, 1);
    connect.createTopic("oversized-rejected", 1);
    String[] settings = {
      "errors.tolerance=all",
      "errors.deadletterqueue.topic.name=oversized-rejected",
      "errors.deadletterqueue.context.headers.enable=true"
    };
    createBillingConnector(
        topic, ObjectArrays.concat(settings, "producer.override.max.request.size=1000"));
    long nowMillis = System.currentTimeMillis();
    sendEvent(topic, "k".repeat(5000), 1, nowMillis, "5");
    sendEvent(topic, "a", 2, nowMillis, "7");

    waitUntil(
        "the task fails or commits",
        () ->
            connect.sumCommittedOffsets(topic) > 0
                || connect.fetchTasks(0, topic).findValuesAsText("state").contains("FAILED"));

    assertThat(connect.sumCommittedOffsets(topic)).isZero();
    assertThat(connect.fetchTasks(0, topic).get(0).get("trace").asText())
        .contains("producer refuses a record", "topic=oversized partition=0 offset=0");
    createBillingConnector(topic, settings);
    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(topic) == 2);
    assertThat(readDeadLetters("oversized-rejected")).containsOnlyKeys("0");
    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(7);
  }

  @Test
  void failedTransformationThatTheDeadLetterQueueRefusesIsNotCommitted() throws Exception {
    String topic = "transformed";
    createTopicAndTable(topic, 1);
    connect.createTopic("transformed-rejected", 1);
    createBillingConnector(
        topic,
        "errors.tolerance=all",
        "errors.deadletterqueue.topic.name=transformed-rejected",
        "producer.override.max.request.size=1000",
        "transforms=flatten",
        "transforms.flatten.type=org.apache.kafka.connect.transforms.Flatten$Value");
    producer.send(new ProducerRecord<>(topic, "a", "{".repeat(5000))).get();

    assertThat(waitForFailure(topic)).contains("producer refuses a record", "offset=0");
    assertThat(connect.sumCommittedOffsets(topic)).isZero();
  }

  @Test
  void futureTimeStopsATolerantTaskAndItsUncommittedRecordsFixTheMapping() throws Exception {
    String topic = "premature";
    createTopicAndTable(topic, 1);
    long nowMillis = System.currentTimeMillis();
    sendEvent(topic, "a", 1, nowMillis * 1000, "3");
    sendEvent(topic, "a", 2, nowMillis, "5");
    sendEvent(topic, "a", 3, nowMillis + Duration.ofDays(2).toMillis(), "7");
    createBillingConnector(topic, "errors.tolerance=all");
    assertThat(waitForFailure(topic)).contains("offset=2", SinkConfig.SKIP_PREMATURE);

    String[] settings = {"errors.tolerance=all", "rowshard.skip.premature=true"};
    String[] changed = ObjectArrays.concat(settings, "rowshard.row.key=x${key}");
    createBillingConnector(topic, changed);
    waitUntil("the mapping is refused", () -> waitForFailure(topic).contains("could count twice"));
    createBillingConnector(topic, settings);
    waitUntil("all offsets are committed", () -> connect.sumCommittedOffsets(topic) == 3);
    connect.sendCommand("DELETE", "/connectors/" + topic, Map.of());
    createBillingConnector(topic, changed);
    sendEvent(topic, "a", 4, nowMillis, "10");
    waitUntil("the next offset is committed", () -> connect.sumCommittedOffsets(topic) == 4);

    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(5);
    assertThat(getRow(topic, "xa").getLong("cents")).isEqualTo(10);
  }

  @Test
  void invalidRecordStopsTheTaskWithItsCauseAndIsNotCommitted() throws Exception {
    String topic = "strict";
    createTopicAndTable(topic, 1);
    createBillingConnector(topic);
    long nowMillis = System.currentTimeMillis();
    sendEvent(topic, "a", 1, nowMillis, "5");
    sendEvent(topic, "a", 1, nowMillis, "6");
    sendEvent(topic, "a", 2, nowMillis, "7");

    waitUntil(
        "the task fails",
        () -> connect.fetchTasks(0, topic).findValuesAsText("state").contains("FAILED"));

    assertThat(connect.fetchTasks(0, topic).get(0).get("trace").asText())
        .contains("topic=strict partition=0 offset=1 is invalid: KEY_CONFLICT");
    assertThat(connect.sumCommittedOffsets(topic)).isLessThanOrEqualTo(1);
    createBillingConnector(topic, "errors.tolerance=all");
    waitUntil("the record is skipped", () -> connect.sumCommittedOffsets(topic) == 3);
    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(12);
  }

  @Test
  void recreatedTopicIsBilledAgainAndRewoundOneIsNot() throws Exception {
    String topic = "recreated";
    String path = "/connectors/" + topic;
    String event =
        """
        {"schema":{"type":"struct","fields":[{"field":"cents","type":"int32"}]},"payload":{"cents":7}}""";
    createTopicAndTable(topic, 1);
    createConnector(topic, "rowshard.operation=increment", "value.converter.schemas.enable=true");
    producer.send(new ProducerRecord<>(topic, "a", event)).get();
    waitUntil("the offset is committed", () -> connect.sumCommittedOffsets(topic) == 1);

    resetOffsets(topic);
    connect.sendCommand("PUT", path + "/resume", Map.of());
    waitUntil("the replay is committed", () -> connect.sumCommittedOffsets(topic) == 1);
    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(7);

    resetOffsets(topic);
    connect.deleteTopic(topic);
    connect.createTopic(topic, 1);
    try (KafkaProducer<String, String> newProducer = connect.createProducer()) {
      assertThat(newProducer.send(new ProducerRecord<>(topic, "a", event)).get().offset()).isZero();
    }
    connect.sendCommand("PUT", path + "/resume", Map.of());
    waitUntil("the new record is committed", () -> connect.sumCommittedOffsets(topic) == 1);
    assertThat(getRow(topic, "a").getLong("cents")).isEqualTo(14);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rowshard.table=absent | configuration rowshard.table",
        "rowshard.rowkey=${key} | rowshard.rowkey is unknown",
        "rowshard.idempotency.key=${value.id} | configuration rowshard.event.time",
        "rowshard.bootstrap.servers=localhost | configuration rowshard.bootstrap.servers",
        "rowshard.tls.directory=target/absent | rowshard.tls.directory: cannot load the TLS files",
        "rowshard.delete.columns=a,,b | a name is empty",
        "consumer.override.isolation.level=read_uncommitted | set it to read_committed",
        "value.converter=JsonConverter | truncates large integers",
        "rowshard.row.key=${header.id} | header.converter: set it on the connector"
      })
  void invalidSettingIsRefusedAtCreation(String setting, String expectedMessage) throws Exception {
    HttpResponse<String> response =
        connect.callWorker(
            0, "PUT", "/connectors/invalid/config", createSettings("invalid", setting));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedMessage);
  }

  /** Injects {@code fault} while the events of a phase are written, and verifies both tables. */
  private static void runPhase(BillingLoad load, String name, Executable fault) throws Throwable {
    long startNanos = System.nanoTime();
    long faultEventCount = load.getEventCount() + PHASE_EVENT_COUNT / 10;
    CompletableFuture<Void> production = load.startProduction(PHASE_EVENT_COUNT);
    waitUntil(
        "the phase has started", () -> BillingLoad.countBilledEvents(client) >= faultEventCount);
    fault.execute();
    production.get();
    waitForCommits(load);
    load.verifyTables(client);
    System.out.printf(
        "%s: exact after %d ms%n", name, (System.nanoTime() - startNanos) / 1_000_000);
  }

  /** Returns the stack trace of the connector's first task. */
  private static String waitForFailure(String connector) throws Exception {
    waitUntil(
        "the task fails",
        () -> connect.fetchTasks(0, connector).findValuesAsText("state").contains("FAILED"));
    return connect.fetchTasks(0, connector).path(0).path("trace").asText();
  }

  private static void waitForCommits(BillingLoad load) throws Exception {
    waitUntil(
        "all offsets are committed",
        () ->
            connect.sumCommittedOffsets(BILLING) == load.getBillingRecordCount()
                && connect.sumCommittedOffsets(LEDGER) == load.getLedgerRecordCount());
  }

  private static void killWorker(int index) throws Exception {
    connect.getWorker(index).destroyForcibly().waitFor();
  }

  /** Waits until the tasks of both connectors run on exactly the given workers. */
  private static void waitForTasks(int... workerIndexes) throws Exception {
    Set<String> expectedWorkers =
        Set.copyOf(IntStream.of(workerIndexes).mapToObj(ConnectCluster::getWorkerAddress).toList());
    waitUntil(
        "the tasks run on " + expectedWorkers,
        () -> {
          JsonNode tasks =
              JsonNodeFactory.instance
                  .arrayNode()
                  .add(connect.fetchTasks(0, BILLING))
                  .add(connect.fetchTasks(0, LEDGER));
          assertThat(tasks.findValuesAsText("trace")).isEmpty();
          return Collections.frequency(tasks.findValuesAsText("state"), "RUNNING") == 2 * TASK_COUNT
              && Set.copyOf(tasks.findValuesAsText("worker_id")).equals(expectedWorkers);
        });
  }

  private static long countLogLines(String text) throws IOException {
    return (connect.readWorkerLog(0) + connect.readWorkerLog(1))
        .lines()
        .filter(line -> line.contains(text))
        .count();
  }

  private static void resetOffsets(String connector) throws Exception {
    String path = "/connectors/" + connector;
    connect.sendCommand("PUT", path + "/stop", Map.of());
    waitUntil(
        "the offsets are reset",
        () -> connect.callWorker(0, "DELETE", path + "/offsets", Map.of()).statusCode() == 200);
    assertThat(connect.sumCommittedOffsets(connector)).isZero();
  }

  private static Map<String, String> readDeadLetters(String topic) {
    Map<String, String> errorsByOffset = new TreeMap<>();
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<String, String> consumer = connect.createConsumer()) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < endOffset) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
          errorsByOffset.put(readHeader(record, "offset"), readHeader(record, "exception.message"));
        }
      }
    }
    return errorsByOffset;
  }

  private static String readHeader(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader("__connect.errors." + name).value(), UTF_8);
  }

  private static void sendEvent(String topic, String account, int id, long timeMillis, String cents)
      throws Exception {
    String event = "{\"id\":%d,\"time\":%d,\"cents\":%s}".formatted(id, timeMillis, cents);
    producer.send(new ProducerRecord<>(topic, account, event)).get();
  }

  private static Row getRow(String table, String key) {
    return client.get(table, key.getBytes(UTF_8)).orElseThrow();
  }

  private static void createTopicAndTable(String name, int partitionCount) throws Exception {
    connect.createTopic(name, partitionCount);
    client
        .admin()
        .createTable(
            name,
            IntStream.of(5, 20, 60, 125, 250, 500, 750)
                .mapToObj(index -> BillingLoad.formatKey(index).getBytes(UTF_8))
                .toList());
  }

  private static void createBillingConnector(String topic, String... settings) throws Exception {
    Map<String, String> all = createSettings(topic, settings);
    all.put(SinkConfig.OPERATION, "increment");
    all.put(SinkConfig.COLUMNS, "cents");
    all.put(SinkConfig.IDEMPOTENCY_KEY, "${value.id}");
    all.put(SinkConfig.EVENT_TIME, "${value.time}");
    connect.sendCommand("PUT", "/connectors/" + topic + "/config", all);
  }

  private static void createConnector(String topic, String... settings) throws Exception {
    connect.sendCommand("PUT", "/connectors/" + topic + "/config", createSettings(topic, settings));
  }

  private static Map<String, String> createSettings(String topic, String... settings) {
    return TestSettings.createConnectorSettings(cluster.getBootstrapServers(), topic, settings);
  }
}
