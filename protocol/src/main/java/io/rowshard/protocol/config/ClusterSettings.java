package io.rowshard.protocol.config;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;

/** The values that override every node's own settings. Immutable. */
public final class ClusterSettings {
  public static final ClusterSettings NONE = new ClusterSettings(Map.of());

  private final ImmutableMap<String, String> texts;
  private final Map<String, Object> values = new HashMap<>();

  /**
   * Parses {@code texts}, which are keyed by the settings' names.
   *
   * @throws IllegalArgumentException if a name or a value is invalid
   */
  public ClusterSettings(Map<String, String> texts) {
    this.texts = ImmutableSortedMap.copyOf(texts);
    this.texts.forEach(
        (name, text) -> values.put(name, ClusterSetting.getByName(name).parseValue(text)));
  }

  public ImmutableMap<String, String> getTexts() {
    return texts;
  }

  /** Returns the cluster's value, or {@code nodeValue} if it has none. */
  @SuppressWarnings("unchecked") // The setting's own parser has produced the value.
  public <T> T getValue(ClusterSetting<? extends T> setting, T nodeValue) {
    Object value = values.get(setting.name());
    return value == null ? nodeValue : (T) value;
  }
}
