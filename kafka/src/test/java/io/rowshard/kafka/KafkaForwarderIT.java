package io.rowshard.kafka;

import static io.rowshard.kafka.ConnectCluster.sendSignal;
import static io.rowshard.kafka.ConnectCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Longs;
import io.rowshard.cli.LocalCluster;
import io.rowshard.client.Increment;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example that forwards a change stream, with a broker and a cluster of processes. */
@Timeout(600)
final class KafkaForwarderIT {
  private static final String NAME = "counters";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> forwarders = new ArrayList<>();
  private final Random random = new Random(1);
  private final Map<String, Long> writtenCounts = new HashMap<>();
  private final Map<String, Long> forwardedCounts = new HashMap<>();

  @AfterEach
  void killForwarders() {
    forwarders.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void forwardsEachChangeOnceAndInOrderThroughKillsAndAPause() throws Exception {
    try (LocalCluster cluster = ConnectCluster.createRowshardCluster(directory, 3);
        ConnectCluster kafka =
            new ConnectCluster(
                directory.resolve("kafka"), Path.of("target/lib"), ConnectCluster.SMALL_JVM)) {
      cluster.start();
      kafka.startBroker();
      kafka.createTopic(NAME, 2);
      kafka.createTopic(NAME + "-cursor", 1);
      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers());
          RowWriter writer = client.createWriter();
          KafkaConsumer<String, String> consumer = kafka.createConsumer()) {
        client.admin().createTable(NAME, List.of("5".getBytes(UTF_8)));
        client.admin().enableChangeStream(NAME, Duration.ofHours(1));
        consumer.assign(List.of(new TopicPartition(NAME, 0), new TopicPartition(NAME, 1)));
        incrementCounters(writer);
        Process forwarder = startForwarder(cluster);
        verifyTopic(consumer);

        for (int round = 0; round < 3; round++) {
          incrementCounters(writer);
          forwarder.destroyForcibly().onExit().join();
          forwarder = startForwarder(cluster);
          verifyTopic(consumer);
        }

        incrementCounters(writer);
        sendSignal("STOP", forwarder.pid());
        incrementCounters(writer);
        Process successor = startForwarder(cluster);
        verifyTopic(consumer);
        sendSignal("CONT", forwarder.pid());
        assertThat(forwarder.waitFor(3, MINUTES)).as("the fenced instance has exited").isTrue();
        incrementCounters(writer);
        verifyTopic(consumer);
        assertThat(successor.isAlive()).isTrue();
      }
    }
  }

  /** Writes for long enough that the forwarder has a transaction in progress. */
  private void incrementCounters(RowWriter writer) {
    for (int batch = 0; batch < 40; batch++) {
      for (int i = 0; i < 500; i++) {
        String key = Integer.toString(random.nextInt(100));
        writtenCounts.merge(key, 1L, Long::sum);
        var unused = writer.write(new Increment(NAME, key.getBytes(UTF_8)).add("count", 1));
      }
      writer.flush();
    }
  }

  /** Reads until the topic is complete. Each mutation must add one to its row's last value. */
  private void verifyTopic(KafkaConsumer<String, String> consumer) throws Exception {
    ObjectMapper json = new ObjectMapper();
    waitUntil(
        "the topic has every change",
        () -> {
          for (var records = consumer.poll(Duration.ofMillis(100));
              !records.isEmpty();
              records = consumer.poll(Duration.ofMillis(100))) {
            for (ConsumerRecord<String, String> record : records) {
              var change = json.readTree(record.value());
              long count = Longs.fromByteArray(change.at("/cells/0/value").binaryValue());
              Long previous = forwardedCounts.put(record.key(), count);
              assertThat(change.get("type").asText())
                  .isEqualTo(previous == null ? "STATE" : "MUTATION");
              if (previous != null) {
                assertThat(count).as(record.key()).isEqualTo(previous + 1);
              }
            }
          }
          return forwardedCounts.equals(writtenCounts);
        });
  }

  private Process startForwarder(LocalCluster cluster) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                "../examples/KafkaForwarder.java",
                cluster.getBootstrapServers(),
                NAME,
                ConnectCluster.BROKER_ADDRESS,
                NAME)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("forwarder.log").toFile()))
            .start();
    forwarders.add(process);
    return process;
  }
}
