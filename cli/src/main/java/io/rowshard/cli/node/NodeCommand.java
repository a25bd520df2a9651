package io.rowshard.cli.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sun.management.OperatingSystemMXBean;
import io.rowshard.node.NodeLauncher;
import io.rowshard.node.config.ConfigException;
import io.rowshard.node.config.ConfigFile;
import io.rowshard.node.config.NodeConfig;
import io.rowshard.node.config.NodeRole;
import io.rowshard.node.config.Setting;
import io.rowshard.node.config.Settings;
import io.rowshard.protocol.config.ValueType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground until it is signalled. */
@Command(
    sortOptions = false,
    abbreviateSynopsis = true,
    modelTransformer = NodeCommand.SettingFlags.class)
abstract class NodeCommand implements Callable<Integer> {

  private final NodeRole role;

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of name=value lines for the flags below. Flags override it.")
  private @Nullable Path configFile;

  @Option(
      names = "--print-java-options",
      description = "Validates the settings, prints the node's JVM options and exits.")
  private boolean printJavaOptions;

  @Option(names = ServerSupervisor.SUPERVISED_FLAG, hidden = true)
  private boolean isSupervised;

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = resolveConfig();
    // Also in the launcher's first JVM, because the node's cannot start if its heap does not fit.
    // In a container, the JVM reports the container's limit as the total.
    config.checkMemoryFits(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    if (printJavaOptions) {
      config.getJavaOptions().forEach(requireNonNull(spec).commandLine().getOut()::println);
      return ExitCode.OK;
    }
    if (config.isSupervisor()) {
      return runSupervisor(config);
    }
    if (isSupervised) {
      ServerSupervisor.exitWithSupervisor();
    }
    NodeLauncher.runNode(role, config);
    return ExitCode.OK;
  }

  private int runSupervisor(NodeConfig config) throws IOException {
    String launcher = System.getProperty("rowshard.launcher");
    if (launcher == null) {
      throw new ConfigException("data-dirs needs a start through bin/rowshard, or else --instance");
    }
    for (NodeConfig server : config.listNodes()) {
      server.checkPortsFree();
    }
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(requireNonNull(spec).root().commandLine().getParseResult().originalArgs());
    return new ServerSupervisor(command)
        .runServers(Lists.transform(config.listNodes(), NodeConfig::getInstance));
  }

  private NodeConfig resolveConfig() throws IOException {
    Map<String, String> flags = new HashMap<>();
    for (Setting<?> setting : Settings.ALL) {
      OptionSpec option = requireNonNull(spec).findOption(setting.name());
      String text = option == null ? null : option.getValue();
      if (text != null) {
        flags.put(setting.name(), text);
      }
    }
    Map<String, String> entries = configFile == null ? Map.of() : ConfigFile.read(configFile);
    return NodeConfig.resolve(role, entries, String.valueOf(configFile), flags);
  }

  /** Adds a flag for each setting of the command's role. */
  static final class SettingFlags implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      NodeRole role = ((NodeCommand) command.userObject()).role;
      for (Setting<?> setting : Settings.ALL) {
        if (setting.appliesTo(role)) {
          command.addOption(createOption(setting));
        }
      }
      return command;
    }

    private static OptionSpec createOption(Setting<?> setting) {
      String suffix =
          setting.defaultText() == null ? "" : " Default: " + setting.defaultText() + ".";
      OptionSpec.Builder option =
          OptionSpec.builder("--" + setting.name())
              .type(String.class)
              .paramLabel(setting.type().label())
              .description(setting.description() + suffix);
      if (setting.type().equals(ValueType.BOOLEAN)) {
        option.arity("0..1").fallbackValue("true");
      }
      return option.build();
    }
  }
}
