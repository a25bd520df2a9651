package io.rowshard.protocol.config;

import com.google.common.collect.ImmutableList;

/** A setting of nodes that an administrator can override for a whole running cluster. */
public record ClusterSetting<T>(String name, ValueType<T> type) {
  public static final ClusterSetting<Boolean> BALANCING =
      new ClusterSetting<>("balancing", ValueType.BOOLEAN);
  public static final ClusterSetting<Boolean> EVICTION =
      new ClusterSetting<>("eviction", ValueType.BOOLEAN);
  public static final ClusterSetting<String> LOG_LEVEL =
      new ClusterSetting<>("log-level", ValueType.createChoice("error", "warn", "info", "debug"));
  public static final ClusterSetting<Long> SILENCE_TIMEOUT =
      new ClusterSetting<>("silence-timeout", ValueType.createDuration("200ms", "1h"));
  public static final ClusterSetting<Long> SLOW_TIMEOUT =
      new ClusterSetting<>("slow-timeout", ValueType.createDuration("1s", "1h"));
  public static final ClusterSetting<Integer> SPLIT_RATE =
      new ClusterSetting<>("split-rate", ValueType.createInteger("N", 1, Integer.MAX_VALUE));
  public static final ClusterSetting<Long> SPLIT_SIZE =
      new ClusterSetting<>("split-size", ValueType.createSize("64KiB", "1TiB"));

  public static final ImmutableList<ClusterSetting<?>> ALL =
      ImmutableList.of(
          BALANCING, EVICTION, LOG_LEVEL, SILENCE_TIMEOUT, SLOW_TIMEOUT, SPLIT_RATE, SPLIT_SIZE);

  /**
   * Returns the setting with {@code name}.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static ClusterSetting<?> getByName(String name) {
    return ALL.stream()
        .filter(setting -> setting.name.equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'%s' cannot be changed in a running cluster, only %s"
                        .formatted(name, ALL.stream().map(ClusterSetting::name).toList())));
  }

  /**
   * Returns the value of {@code text}.
   *
   * @throws IllegalArgumentException with the permitted values
   */
  public T parseValue(String text) {
    try {
      return type.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("%s=%s: %s".formatted(name, text, e.getMessage()), e);
    }
  }
}
