package io.rowshard.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.rowshard.cli.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka broker and distributed Connect workers, as processes that load the packaged plugin. */
final class ConnectCluster implements AutoCloseable {
  static final int ROWSHARD_BASE_PORT = Integer.getInteger("rowshard.test.basePort", 24_000);
  static final String[] SMALL_JVM = {"-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"};

  private static final int BROKER_PORT = ROWSHARD_BASE_PORT + 2000;
  private static final int FIRST_WORKER_PORT = BROKER_PORT + 2;
  static final String BROKER_ADDRESS = "127.0.0.1:" + BROKER_PORT;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path directory;
  private final Path pluginDirectory;
  private final List<String> javaOptions;
  private final Map<String, Process> processes = new HashMap<>();
  private final HttpClient http = createHttpClient();
  private final Admin admin;

  /** Creates the cluster for the plugin in {@code pluginDirectory}, without starting anything. */
  ConnectCluster(Path directory, Path pluginDirectory, String... javaOptions) throws IOException {
    assertThat(pluginDirectory).as("the plugin, which 'mvn package' builds").isDirectory();
    this.directory = Files.createDirectories(directory);
    this.pluginDirectory = pluginDirectory.toAbsolutePath();
    this.javaOptions = List.of(javaOptions);
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("plugins")).resolve("rowshard"),
        this.pluginDirectory);
    admin = Admin.create(Map.of("bootstrap.servers", BROKER_ADDRESS));
  }

  static LocalCluster createRowshardCluster(Path directory, int serverCount) throws IOException {
    return createRowshardCluster(directory.resolve("rowshard"), serverCount, ROWSHARD_BASE_PORT);
  }

  static LocalCluster createStandbyCluster(Path directory) throws IOException {
    return createRowshardCluster(directory.resolve("standby"), 3, ROWSHARD_BASE_PORT + 100);
  }

  private static LocalCluster createRowshardCluster(Path directory, int serverCount, int basePort)
      throws IOException {
    return LocalCluster.builder(directory)
        .serverCount(serverCount)
        .basePort(basePort)
        .setting("memory", "384MiB")
        .setting("java-options", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-AlwaysPreTouch")
        .build();
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout: " + description).isNegative();
      Thread.sleep(50);
    }
  }

  static void sendSignal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  void startBroker() throws Exception {
    Path file = directory.resolve("broker.properties");
    Files.writeString(
        file,
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
        log.dirs=%3$s
        auto.create.topics.enable=false
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
            .formatted(BROKER_ADDRESS, BROKER_PORT + 1, directory.resolve("broker")));
    String clusterId = Uuid.randomUuid().toString();
    Process format =
        startProcess(
            "broker", "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", file.toString());
    assertThat(format.waitFor()).as(readLog("broker")).isZero();
    startProcess("broker", "kafka.Kafka", file.toString());
    admin.describeCluster().clusterId().get();
  }

  /** Starts a worker, and waits until it has joined the cluster. */
  void startWorker(int index) throws Exception {
    Path file = directory.resolve(getWorkerName(index) + ".properties");
    Files.writeString(
        file,
        """
        bootstrap.servers=%s
        listeners=http://%s
        plugin.path=%s
        plugin.discovery=service_load
        group.id=workers
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter.schemas.enable=false
        config.storage.topic=connect-configs
        config.storage.replication.factor=1
        offset.storage.topic=connect-offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=connect-status
        status.storage.replication.factor=1
        status.storage.partitions=1
        offset.flush.interval.ms=3000
        scheduled.rebalance.max.delay.ms=0
        session.timeout.ms=6000
        heartbeat.interval.ms=500
        consumer.session.timeout.ms=6000
        consumer.heartbeat.interval.ms=500
        """
            .formatted(BROKER_ADDRESS, getWorkerAddress(index), directory.resolve("plugins")));
    String name = getWorkerName(index);
    Process worker =
        startProcess(name, "org.apache.kafka.connect.cli.ConnectDistributed", file.toString());
    waitUntil(
        name + " is healthy",
        () -> {
          if (!worker.isAlive()) {
            throw new AssertionError(name + " exited:\n" + readLog(name));
          }
          try {
            return callWorker(index, "GET", "/health", Map.of()).statusCode() == 200;
          } catch (IOException e) {
            return false;
          }
        });
  }

  Process getWorker(int index) {
    return processes.get(getWorkerName(index));
  }

  String readWorkerLog(int index) throws IOException {
    return processes.containsKey(getWorkerName(index)) ? readLog(getWorkerName(index)) : "";
  }

  HttpResponse<String> callWorker(int index, String method, String path, Map<String, String> body)
      throws IOException, InterruptedException {
    // The worker may have closed a pooled connection, and HttpClient then repeats only a GET.
    HttpClient client = method.equals("GET") ? http : createHttpClient();
    return client.send(
        HttpRequest.newBuilder(URI.create("http://" + getWorkerAddress(index) + path))
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static HttpClient createHttpClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  /** Sends a request to worker 0 that must succeed. Status 409 means that a rebalance is due. */
  void sendCommand(String method, String path, Map<String, String> body) throws Exception {
    waitUntil(
        method + " " + path,
        () -> {
          HttpResponse<String> response = callWorker(0, method, path, body);
          assertThat(response.statusCode()).as(response.body()).isIn(200, 201, 202, 204, 409);
          return response.statusCode() != 409;
        });
  }

  /** Returns the statuses of the connector's tasks, as worker {@code index} knows them. */
  JsonNode fetchTasks(int index, String connector) throws Exception {
    String path = "/connectors/" + connector + "/status";
    return JSON.readTree(callWorker(index, "GET", path, Map.of()).body()).path("tasks");
  }

  String[] listConnectors() throws Exception {
    return JSON.readValue(callWorker(0, "GET", "/connectors", Map.of()).body(), String[].class);
  }

  static String getWorkerAddress(int index) {
    return "127.0.0.1:" + (FIRST_WORKER_PORT + index);
  }

  void createTopic(String topic, int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
  }

  void deleteTopic(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    waitUntil("the topic is deleted", () -> !admin.listTopics().names().get().contains(topic));
  }

  long sumCommittedOffsets(String connector) throws Exception {
    return admin
        .listConsumerGroupOffsets("connect-" + connector)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", BROKER_ADDRESS, "batch.size", 1 << 17),
        new StringSerializer(),
        new StringSerializer());
  }

  KafkaConsumer<String, String> createConsumer() {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            BROKER_ADDRESS,
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed"),
        new StringDeserializer(),
        new StringDeserializer());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process startProcess(String name, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    command.addAll(
        List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", createKafkaClassPath()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve(name + ".log").toFile()))
            .start();
    processes.put(name, process);
    return process;
  }

  /** Omits Rowshard and the plugin's libraries, so that the plugin must be complete. */
  private String createKafkaClassPath() {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getProperty("java.class.path"))
        .filter(
            entry -> {
              String name = Path.of(entry).getFileName().toString();
              return name.endsWith(".jar")
                  && !name.startsWith("rowshard-")
                  && (name.startsWith("jackson-")
                      || name.startsWith("HdrHistogram-")
                      || !Files.exists(pluginDirectory.resolve(name)));
            })
        .collect(Collectors.joining(File.pathSeparator));
  }

  private String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }

  private static String getWorkerName(int index) {
    return "worker-" + index;
  }
}
