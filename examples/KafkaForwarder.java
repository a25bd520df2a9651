import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.StartPosition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Copies a table to a Kafka topic, and then forwards each of its changes exactly once.
 *
 * <pre>
 * java -cp "$(bin/rowshard classpath):$KAFKA_HOME/libs/*" examples/KafkaForwarder.java \
 *   127.0.0.1:7400 TABLE localhost:9092 TOPIC
 * </pre>
 *
 * <p>The table needs a change stream. Create TOPIC, and TOPIC-cursor with one partition and
 * cleanup.policy=compact. Give both a max.message.bytes above your largest change and cursor.
 *
 * <p>One Kafka transaction holds a batch and its cursor, so consumers with
 * isolation.level=read_committed see each change once. A record's key is the row key, which keeps a
 * row's order. The program exits at any failure: start it again. A new instance fences the old one.
 */
public final class KafkaForwarder {
  private static final int MAX_RECORD_BYTES = 64 << 20;
  private static final byte[] CURSOR_KEY = {0};

  private KafkaForwarder() {}

  public static void main(String[] arguments) {
    if (arguments.length != 4) {
      System.err.println("usage: KafkaForwarder ROWSHARD_SERVERS TABLE KAFKA_BROKERS TOPIC");
      System.exit(2);
    }
    String table = arguments[1];
    String brokers = arguments[2];
    String topic = arguments[3];
    TopicPartition cursorPartition = new TopicPartition(topic + "-cursor", 0);
    try (RowshardClient client = RowshardClient.connect(arguments[0]);
        KafkaProducer<byte[], byte[]> producer = createProducer(brokers, topic)) {
      // This ends the previous instance's transaction, so the cursor is read only afterward.
      producer.initTransactions();
      ChangeCursor start =
          loadCursor(brokers, cursorPartition)
              .orElseGet(() -> client.createChangeCursor(table, StartPosition.FULL_COPY));
      if (!start.getTable().equals(table)) {
        throw new IllegalArgumentException(
            "topic " + topic + " has the changes of table " + start.getTable() + ", not " + table);
      }
      try (ChangeReader reader = client.openChangeReader(start)) {
        while (true) {
          // An empty batch is committed too, because an old cursor expires.
          ChangeBatch batch = reader.pollChanges(Duration.ofSeconds(1));
          producer.beginTransaction();
          for (Change change : batch.getChanges()) {
            sendRecord(producer, topic, change.getRowKey(), formatChange(change));
          }
          sendRecord(
              producer, cursorPartition.topic(), CURSOR_KEY, batch.getCursor().toByteArray());
          producer.commitTransaction();
        }
      }
    }
  }

  private static KafkaProducer<byte[], byte[]> createProducer(String brokers, String topic) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            brokers,
            "transactional.id",
            "rowshard-forwarder-" + topic,
            "max.request.size",
            MAX_RECORD_BYTES,
            "buffer.memory",
            2L * MAX_RECORD_BYTES),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** A failed send fails the transaction's commit. */
  private static void sendRecord(
      KafkaProducer<byte[], byte[]> producer, String topic, byte[] key, byte[] value) {
    var unused = producer.send(new ProducerRecord<>(topic, key, value));
  }

  private static Optional<ChangeCursor> loadCursor(String brokers, TopicPartition partition) {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer(brokers, "read_committed");
        KafkaConsumer<byte[], byte[]> endFinder = createConsumer(brokers, "read_uncommitted")) {
      if (consumer.partitionsFor(partition.topic()).size() != 1) {
        throw new IllegalArgumentException("topic " + partition.topic() + " needs one partition");
      }
      // Unlike the last stable offset, this end includes a commit whose marker is still in flight.
      long endOffset = endFinder.endOffsets(List.of(partition)).get(partition);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      Optional<byte[]> lastValue = Optional.empty();
      while (consumer.position(partition) < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          lastValue = Optional.of(record.value());
        }
      }
      return lastValue.map(ChangeCursor::fromByteArray);
    }
  }

  private static KafkaConsumer<byte[], byte[]> createConsumer(String brokers, String isolation) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers", brokers,
            "isolation.level", isolation,
            "allow.auto.create.topics", false),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  /** Returns JSON in which columns and values are in Base64. */
  private static byte[] formatChange(Change change) {
    String cells =
        change.getCells().stream().map(KafkaForwarder::formatCell).collect(Collectors.joining(","));
    String json =
        "{\"type\":\""
            + change.getType()
            + "\",\"deletes_row\":"
            + change.deletesRow()
            + ",\"cells\":["
            + cells
            + "]}";
    return json.getBytes(StandardCharsets.UTF_8);
  }

  private static String formatCell(CellChange cell) {
    Base64.Encoder base64 = Base64.getEncoder();
    return "{\"type\":\"%s\",\"column\":\"%s\",\"value\":\"%s\",\"timestamp\":%s}"
        .formatted(
            cell.type(),
            base64.encodeToString(cell.column()),
            base64.encodeToString(cell.value()),
            cell.timestampMillis());
  }
}
