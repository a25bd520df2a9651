package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Importance.MEDIUM;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;

/** The settings of the sink. {@link RecordMapper} checks those of the mapping. */
final class SinkConfig extends AbstractConfig {
  static final String BOOTSTRAP_SERVERS = "rowshard.bootstrap.servers";
  static final String TLS_DIRECTORY = "rowshard.tls.directory";
  static final String TABLE = "rowshard.table";
  static final String OPERATION = "rowshard.operation";
  static final String ROW_KEY = "rowshard.row.key";
  static final String COLUMNS = "rowshard.columns";
  static final String DELETE_COLUMNS = "rowshard.delete.columns";
  static final String TIMESTAMP = "rowshard.timestamp";
  static final String TOMBSTONES = "rowshard.tombstones";
  static final String EXACTLY_ONCE = "rowshard.exactly.once";
  static final String SKIP_EXPIRED = "rowshard.skip.expired";
  static final String SKIP_PREMATURE = "rowshard.skip.premature";
  static final String AWAIT_STANDBY = "rowshard.await.standby";
  static final String IDEMPOTENCY_KEY = "rowshard.idempotency.key";
  static final String EVENT_TIME = "rowshard.event.time";
  static final String LINGER = "rowshard.linger.ms";
  static final String DELIVERY_TIMEOUT = "rowshard.delivery.timeout.ms";
  static final String BUFFER_BYTES = "rowshard.buffer.bytes";

  static final String DEFAULT_IDEMPOTENCY_KEY = "${position}";
  static final String DEFAULT_EVENT_TIME = "${timestamp}";

  private static final String ISOLATION_LEVEL = "consumer.override.isolation.level";

  /** Holds a mutation of the maximum size. */
  private static final long MIN_CLIENT_BUFFER_BYTES = 32 << 20;

  SinkConfig(Map<String, String> properties) {
    super(createDefinition(), properties, /* doLog= */ false);
    // A task can neither read nor change its worker's default, which is read_uncommitted.
    String isolationLevel = String.valueOf(properties.get(ISOLATION_LEVEL)).strip();
    if (getBoolean(EXACTLY_ONCE) && !isolationLevel.equals("read_committed")) {
      throw new ConfigException(
          ISOLATION_LEVEL,
          isolationLevel,
          "set it to read_committed on the connector, because the records of aborted transactions"
              + " would otherwise take effect");
    }
  }

  static ConfigDef createDefinition() {
    return new ConfigDef()
        .define(
            BOOTSTRAP_SERVERS, ConfigDef.Type.STRING, HIGH, "host:port,host:port of any servers.")
        .define(
            TLS_DIRECTORY,
            ConfigDef.Type.STRING,
            "",
            MEDIUM,
            "The directory with ca.crt, tls.crt and tls.key. Empty disables TLS.")
        .define(TABLE, ConfigDef.Type.STRING, "${topic}", HIGH, "A template for the table's name.")
        .define(
            OPERATION,
            ConfigDef.Type.STRING,
            "put",
            HIGH,
            "put, delete, increment or append, or a template that yields one of them.")
        .define(ROW_KEY, ConfigDef.Type.STRING, "${key}", HIGH, "A template for the row key.")
        .define(
            COLUMNS,
            ConfigDef.Type.LIST,
            "",
            HIGH,
            "Entries FIELD or COLUMN=TEMPLATE. Empty selects every field of the value.")
        .define(
            DELETE_COLUMNS,
            ConfigDef.Type.LIST,
            "",
            LOW,
            "The columns that a delete removes. Empty selects the whole row.")
        .define(
            TIMESTAMP,
            ConfigDef.Type.STRING,
            "",
            MEDIUM,
            "A template for the timestamp of a put's cells. Empty selects the server's time.")
        .define(
            TOMBSTONES,
            ConfigDef.Type.STRING,
            "reject",
            ValidString.in("reject", "delete", "ignore"),
            MEDIUM,
            "The treatment of a record with a null value: reject, delete or ignore.")
        .define(
            EXACTLY_ONCE,
            ConfigDef.Type.BOOLEAN,
            true,
            MEDIUM,
            "False writes puts and deletes without idempotency keys, so a replay repeats them.")
        // Off because a long outage expires every record of the backlog; see
        // journal/design/interfaces/kafka-sink.md. Turn it on to pass records that are too old.
        .define(
            SKIP_EXPIRED,
            ConfigDef.Type.BOOLEAN,
            false,
            LOW,
            "True treats a record with KEY_EXPIRED as invalid, so errors.tolerance=all skips it.")
        // Off because a replay can apply a skipped record after later ones; see
        // journal/design/interfaces/kafka-sink.md. Turn it on to pass records that never become
        // valid.
        .define(
            SKIP_PREMATURE,
            ConfigDef.Type.BOOLEAN,
            false,
            LOW,
            "True treats a record whose table is absent, or whose time is over a day ahead, as invalid.")
        // Off because it needs a standby. With one, it makes the loss of a site lose no record; see
        // journal/design/interfaces/standby.md.
        .define(
            AWAIT_STANDBY,
            ConfigDef.Type.BOOLEAN,
            false,
            MEDIUM,
            "True commits an offset only once the table's standby has its records too.")
        .define(
            IDEMPOTENCY_KEY,
            ConfigDef.Type.STRING,
            DEFAULT_IDEMPOTENCY_KEY,
            HIGH,
            "A template that identifies the event among those of its row.")
        .define(
            EVENT_TIME,
            ConfigDef.Type.STRING,
            DEFAULT_EVENT_TIME,
            HIGH,
            "A template for the time that belongs to the idempotency key.")
        .define(
            LINGER,
            ConfigDef.Type.LONG,
            5L,
            Range.between(0, 999),
            LOW,
            "How long a row may wait for others to share its request.")
        .define(
            DELIVERY_TIMEOUT,
            ConfigDef.Type.LONG,
            30_000L,
            Range.between(1000, 3_600_000),
            LOW,
            "The time after which an unanswered write is logged and repeated.")
        .define(
            BUFFER_BYTES,
            ConfigDef.Type.LONG,
            32L << 20,
            Range.between(1024L, 1L << 40),
            LOW,
            "The size of a task's unsaved records at which it stops consuming.");
  }

  /** Returns whether Connect's {@code errors.tolerance} permits skipping a record. */
  boolean toleratesErrors() {
    return "all".equalsIgnoreCase(String.valueOf(originals().get("errors.tolerance")).strip());
  }

  /**
   * Returns a hash of the settings that select a record's table, row and idempotency key. Committed
   * offsets store it, so it must not change.
   */
  String computeMappingHash() {
    Map<String, String> settings = new TreeMap<>();
    Stream.of(TABLE, ROW_KEY, IDEMPOTENCY_KEY).forEach(name -> settings.put(name, getString(name)));
    originals()
        .forEach(
            (name, value) -> {
              if (name.startsWith("transforms") || name.startsWith("predicates")) {
                settings.put(name, String.valueOf(value).strip());
              }
            });
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    settings.forEach((name, value) -> hasher.putString(name + "=" + value + "\n", UTF_8));
    return hasher.hash().toString();
  }

  /** Returns the client's settings, or throws a {@link ConfigException}. */
  ClientConfig.Builder createClientBuilder() {
    ClientConfig.Builder builder =
        ClientConfig.builder()
            .bootstrapServers(getString(BOOTSTRAP_SERVERS))
            .linger(Duration.ofMillis(getLong(LINGER)))
            .deliveryTimeout(Duration.ofMillis(getLong(DELIVERY_TIMEOUT)))
            // Stalled ranges may use only half of the client's buffer.
            .bufferBytes(Math.max(MIN_CLIENT_BUFFER_BYTES, 2 * getLong(BUFFER_BYTES)));
    try {
      builder.build();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(BOOTSTRAP_SERVERS, getString(BOOTSTRAP_SERVERS), e.getMessage());
    }
    String tlsDirectory = getString(TLS_DIRECTORY);
    return tlsDirectory.isEmpty()
        ? builder
        : builder.tls(TlsSettings.fromDirectory(Path.of(tlsDirectory)));
  }
}
