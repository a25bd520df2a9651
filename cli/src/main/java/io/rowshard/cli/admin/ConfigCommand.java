package io.rowshard.cli.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.node.config.Settings;
import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowshard config}. */
@Command(
    name = "config",
    description = "Changes settings of a running cluster.",
    synopsisSubcommandLabel = "COMMAND")
public final class ConfigCommand {
  @Command(
      name = "set",
      description = "Overrides settings on all nodes, until they are unset. Sets all or none.")
  void setSettings(
      @Parameters(paramLabel = "NAME=VALUE", arity = "1..*") Map<String, String> values,
      @Mixin AdminOptions options) {
    Map<String, String> texts = new ClusterSettings(values).getTexts();
    options.apply(
        admin -> admin.setSettings(texts),
        "set " + Joiner.on(' ').withKeyValueSeparator('=').join(texts));
  }

  @Command(name = "unset", description = "Returns every node to its own value of the settings.")
  void unsetSettings(
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
      @Mixin AdminOptions options) {
    names.forEach(ClusterSetting::getByName);
    options.apply(
        admin -> admin.unsetSettings(Set.copyOf(names)), "unset " + String.join(" ", names));
  }

  @Command(
      name = "list",
      description =
          "Lists the settings that can be changed. Without a cluster value, a node uses its own or the default.")
  void listSettings(@Mixin AdminOptions options) {
    Map<String, String> values = options.query(Admin::listSettings);
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    for (ClusterSetting<?> setting : ClusterSetting.ALL) {
      String name = setting.name();
      String defaultText = getDefaultText(name);
      rows.add(List.of(name, values.getOrDefault(name, "-"), defaultText));
      json.add(
          Output.createObject("name", name, "value", values.get(name), "default", defaultText));
    }
    options.output.printTable(List.of("SETTING", "CLUSTER VALUE", "DEFAULT"), rows, json);
  }

  private static String getDefaultText(String name) {
    return requireNonNull(
        Settings.ALL.stream()
            .filter(setting -> setting.name().equals(name))
            .findAny()
            .orElseThrow()
            .defaultText());
  }
}
