package io.rowshard.cli.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.rowshard.cli.status.StatusPage;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.FileDisk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
  static final long PID = ProcessHandle.current().pid();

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

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  /** Opens the node's ports, and returns the source of its state. */
  abstract Supplier<NodeState> startNode(
      NodeConfig config,
      Disk disk,
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      MeterRegistry registry)
      throws IOException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = resolveConfig();
    if (printJavaOptions) {
      config.getJavaOptions().forEach(requireNonNull(spec).commandLine().getOut()::println);
      return ExitCode.OK;
    }
    TlsCredentials credentials = loadVerifiedCredentials(config);
    // Also for a coordinator, the open disk locks the directory against a second process.
    try (FileDisk disk = FileDisk.open(config.getDataDirectory())) {
      config.checkPortsFree();
      startServices(config, disk, credentials);
      new CountDownLatch(1).await();
    }
    return ExitCode.OK;
  }

  private void startServices(NodeConfig config, Disk disk, @Nullable TlsCredentials credentials)
      throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> NettyRuntime.halt(failure));
    NettyRuntime runtime = NettyRuntime.create(role.toString(), NettyRuntime::halt);
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Supplier<NodeState> state = startNode(config, disk, runtime, credentials, registry);
    new ProcessMetrics(registry).registerMeters(config, credentials, state);
    new MonitoringEndpoint(runtime.getEventLoop(), state, registry::scrape)
        .listen(
            config.getHttpAddress(),
            credentials,
            new StatusPage(
                runtime.getEventLoop(),
                runtime.createNetwork(credentials),
                config.getCoordinators()));
    LOG.info(
        "Rowshard {} {} started: address={} listen_host={} ports={} data_dir={} pid={}",
        Version.getNumber(),
        role,
        config.getAddress(),
        config.getListenHost(),
        config.getPorts(),
        config.getDataDirectory(),
        PID);
    if (credentials == null) {
      LOG.warn("TLS is off: anyone who reaches these ports can read and change all data");
    }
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

  private static @Nullable TlsCredentials loadVerifiedCredentials(NodeConfig config)
      throws IOException {
    TlsCredentials credentials = config.loadCredentials();
    if (credentials != null) {
      try {
        credentials.verify(Role.NODE);
      } catch (CertificateException e) {
        throw new ConfigException(
            "other nodes would refuse the certificate in tls-dir: "
                + Throwables.getRootCause(e).getMessage());
      }
    }
    return credentials;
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
