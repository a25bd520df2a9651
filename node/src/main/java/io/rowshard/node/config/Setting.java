package io.rowshard.node.config;

import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * A key of the configuration file, which is also a flag of {@code server} or {@code coordinator}.
 *
 * @param role the only role that uses the setting, or null for both
 * @param defaultText the default, or null if there is none or the description explains it
 */
public record Setting<T>(
    String name,
    @Nullable NodeRole role,
    ValueType<T> type,
    @Nullable String defaultText,
    String description) {
  Setting(
      ClusterSetting<T> setting, @Nullable NodeRole role, String defaultText, String description) {
    this(setting.name(), role, setting.type(), defaultText, description);
  }

  public boolean appliesTo(NodeRole candidate) {
    return role == null || role == candidate;
  }

  /** Parses {@code text}; {@code source} names where it was written, for the error message. */
  T parse(String text, String source) {
    try {
      return type.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("%s=%s in %s: %s".formatted(name, text, source, e.getMessage()));
    }
  }
}
