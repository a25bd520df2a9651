package io.rowshard.kafka;

import java.util.HashMap;
import java.util.Map;

/** Builds a connector's settings from entries {@code NAME=VALUE}. */
final class TestSettings {
  private TestSettings() {}

  static Map<String, String> createConnectorSettings(
      String bootstrapServers, String topic, String... entries) {
    Map<String, String> settings = new HashMap<>();
    settings.put("connector.class", RowshardSinkConnector.class.getName());
    settings.put("topics", topic);
    settings.put("key.converter", "org.apache.kafka.connect.storage.StringConverter");
    settings.put("value.converter", ExactJsonConverter.class.getName());
    settings.put("value.converter.schemas.enable", "false");
    settings.put("consumer.override.isolation.level", "read_committed");
    settings.put(SinkConfig.BOOTSTRAP_SERVERS, bootstrapServers);
    for (String entry : entries) {
      int separatorIndex = entry.indexOf('=');
      settings.put(entry.substring(0, separatorIndex), entry.substring(separatorIndex + 1));
    }
    return settings;
  }
}
