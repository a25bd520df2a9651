package io.rowshard.kafka;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Writes the records of Kafka topics to Rowshard, by default exactly once. */
public final class RowshardSinkConnector extends SinkConnector {
  private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern SETTING_IN_MESSAGE = Pattern.compile(" configuration ([a-z.]+):");

  private Map<String, String> properties = Map.of();

  static String getVersion() {
    return requireNonNullElse(
        RowshardSinkConnector.class.getPackage().getImplementationVersion(), "unknown");
  }

  @Override
  public String version() {
    return getVersion();
  }

  @Override
  public void start(Map<String, String> properties) {
    ConverterCheck.checkConverters(properties);
    var unused = new SinkConfig(properties);
    this.properties = properties;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return RowshardSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return Collections.nCopies(maxTasks, properties);
  }

  @Override
  public void stop() {}

  @Override
  public ConfigDef config() {
    return SinkConfig.createDefinition();
  }

  /** Also checks combinations of settings, misspelled names, the cluster and a constant table. */
  @Override
  public Config validate(Map<String, String> properties) {
    Config result = super.validate(properties);
    if (result.configValues().stream().anyMatch(value -> !value.errorMessages().isEmpty())) {
      return result;
    }
    try {
      checkNames(properties.keySet());
      ConverterCheck.checkConverters(properties);
      SinkConfig config = new SinkConfig(properties);
      checkCluster(config, new RecordMapper(config).getTable());
    } catch (ConfigException e) {
      // A ConfigException has its setting only in the message.
      String message = String.valueOf(e.getMessage());
      Matcher matcher = SETTING_IN_MESSAGE.matcher(message);
      String setting = matcher.find() ? matcher.group(1) : SinkConfig.BOOTSTRAP_SERVERS;
      List<ConfigValue> values = new ArrayList<>(result.configValues());
      values.removeIf(value -> value.name().equals(setting));
      values.add(new ConfigValue(setting, null, List.of(), List.of(message)));
      return new Config(values);
    }
    return result;
  }

  private void checkNames(Set<String> names) {
    Set<String> knownNames = config().names();
    for (String name : names) {
      if (name.startsWith("rowshard.") && !knownNames.contains(name)) {
        throw new ConfigException(
            "the setting " + name + " is unknown; expected one of " + knownNames);
      }
    }
  }

  /** Creating a client reads its TLS files, and contacts no server. */
  private static RowshardClient connectClient(SinkConfig config) {
    try {
      return RowshardClient.connect(
          config.createClientBuilder().deliveryTimeout(VALIDATION_TIMEOUT).build());
    } catch (RowshardException e) {
      String setting = SinkConfig.TLS_DIRECTORY;
      throw new ConfigException(setting, config.getString(setting), e.getMessage());
    }
  }

  private static void checkCluster(SinkConfig config, Template table) {
    try (RowshardClient client = connectClient(config)) {
      if (table.isConstant()) {
        client.admin().listRanges(table.getText());
      } else {
        client.admin().listTables();
      }
    } catch (RowshardException e) {
      String setting =
          e.getCode() == ErrorCode.TABLE_NOT_FOUND
              ? SinkConfig.TABLE
              : SinkConfig.BOOTSTRAP_SERVERS;
      throw new ConfigException(setting, config.getString(setting), e.getMessage());
    }
  }
}
