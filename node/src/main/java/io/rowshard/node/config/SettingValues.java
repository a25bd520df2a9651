package io.rowshard.node.config;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's settings. A flag overrides a key with a role prefix, which overrides a plain key. */
final class SettingValues {
  private final NodeRole role;
  private final Map<Setting<?>, String> texts = new HashMap<>();

  /** Validates every entry, including those for the other role. */
  SettingValues(
      NodeRole role, Map<String, String> fileEntries, String fileName, Map<String, String> flags) {
    this.role = role;
    Map<Setting<?>, String> prefixedTexts = new HashMap<>();
    fileEntries.forEach(
        (key, text) -> {
          NodeRole prefix = findPrefix(key);
          Setting<?> setting = validateEntry(key, prefix, text, fileName);
          if (prefix == null) {
            texts.put(setting, text);
          } else if (prefix == role) {
            prefixedTexts.put(setting, text);
          }
        });
    texts.putAll(prefixedTexts);
    flags.forEach(
        (name, text) -> texts.put(validateEntry(name, null, text, "the command line"), text));
  }

  private SettingValues(SettingValues original) {
    role = original.role;
    texts.putAll(original.texts);
  }

  /** Returns a copy in which {@code setting} has the value {@code text}. */
  SettingValues withValue(Setting<?> setting, String text) {
    SettingValues copy = new SettingValues(this);
    copy.texts.put(setting, text);
    return copy;
  }

  private static @Nullable NodeRole findPrefix(String key) {
    for (NodeRole candidate : NodeRole.values()) {
      if (key.startsWith(candidate + ".")) {
        return candidate;
      }
    }
    return null;
  }

  private static Setting<?> validateEntry(
      String key, @Nullable NodeRole prefix, String text, String source) {
    String name = prefix == null ? key : key.substring(key.indexOf('.') + 1);
    Setting<?> setting =
        Settings.ALL.stream()
            .filter(candidate -> candidate.name().equals(name))
            .filter(candidate -> prefix == null || candidate.appliesTo(prefix))
            .findAny()
            .orElseThrow(
                () ->
                    new ConfigException(
                        "unknown setting '%s' in %s; see docs/reference/configuration.md"
                            .formatted(key, source)));
    if (text.isEmpty()) {
      throw new ConfigException("%s in %s has no value".formatted(key, source));
    }
    setting.parse(text, source);
    return setting;
  }

  <T> Optional<T> find(Setting<T> setting) {
    return Optional.ofNullable(texts.getOrDefault(setting, setting.defaultText()))
        .map(text -> setting.parse(text, "the defaults"));
  }

  public <T> T get(Setting<T> setting) {
    return find(setting)
        .orElseThrow(
            () ->
                new ConfigException(
                    "a %s needs --%s, as a flag or in the --config file"
                        .formatted(role, setting.name())));
  }
}
