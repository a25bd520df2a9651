package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.cli.LocalCluster;
import io.rowshard.cli.LocalNode;
import io.rowshard.cli.RowshardCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LocalCluster} with the controls for injecting faults. It tracks which nodes should be
 * running, so that a node that exits by itself fails the test.
 */
public final class TestCluster implements AutoCloseable {
  /** The name of this process in a {@link FaultProxy.LinkFilter}; nodes have their own names. */
  public static final String CLIENT = "client";

  public enum Routing {
    /** A dead node refuses connections, as in production. */
    DIRECT,
    /** Traffic to and from servers passes through the {@link FaultProxy}. */
    PROXIED
  }

  interface IoCall<T> {
    T call() throws IOException;
  }

  private final LocalCluster cluster;
  private final @Nullable FaultProxy proxy;
  private final Map<LocalNode, ProcessHandle> processes = new ConcurrentHashMap<>();
  private final Map<LocalNode, Map<String, String>> environments = new HashMap<>();
  private final Map<LocalNode, List<String>> flagsByNode = new HashMap<>();
  private final Thread shutdownHook = new Thread(this::killAllProcesses);

  private TestCluster(LocalCluster cluster, Routing routing) {
    this.cluster = cluster;
    this.proxy = routing == Routing.PROXIED ? new FaultProxy(this::listProcessNames) : null;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts a new cluster whose nodes have the given {@code settings} of the configuration file. */
  public static TestCluster start(
      Path directory,
      int basePort,
      int serverCount,
      Routing routing,
      Map<String, String> settings) {
    return start(directory, basePort, serverCount, routing, settings, cluster -> {});
  }

  /** Also runs {@code initializer} before any node starts. */
  static TestCluster start(
      Path directory,
      int basePort,
      int serverCount,
      Routing routing,
      Map<String, String> settings,
      Consumer<TestCluster> initializer) {
    LocalCluster.Builder builder =
        LocalCluster.builder(directory)
            .serverCount(serverCount)
            .basePort(basePort)
            .setting("memory", "512MiB");
    settings.forEach(builder::setting);
    if (routing == Routing.PROXIED) {
      builder.advertisedHost(FaultProxy.HOST);
    }
    TestCluster cluster = new TestCluster(callUnchecked(builder::build), routing);
    try {
      cluster.getNodes().forEach(cluster::forwardPorts);
      initializer.accept(cluster);
      cluster.start(cluster.getNodes());
      return cluster;
    } catch (RuntimeException | Error e) {
      cluster.close();
      throw e;
    }
  }

  public String getBootstrapServers() {
    return cluster.getBootstrapServers();
  }

  public List<LocalNode> getServers() {
    return cluster.getServers();
  }

  public List<LocalNode> getCoordinators() {
    return cluster.getCoordinators();
  }

  public List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  public List<String> getServerAddresses() {
    return getServers().stream().map(this::getAddress).toList();
  }

  public String getAddress(LocalNode node) {
    return node.getAddress().toString();
  }

  FaultProxy getProxy() {
    checkState(proxy != null, "the cluster has routing=DIRECT");
    return proxy;
  }

  public boolean isRunning(LocalNode node) {
    return processes.containsKey(node);
  }

  public Optional<LocalNode> findActiveCoordinator() {
    return cluster.findActiveCoordinator();
  }

  public LocalNode waitForActiveCoordinator() {
    return Waits.waitForValue("a coordinator is active", this::findActiveCoordinator);
  }

  public LocalNode addServer() {
    LocalNode server = defineServer();
    start(server);
    return server;
  }

  /** Adds a server without starting it. */
  LocalNode defineServer() {
    LocalNode server = callUnchecked(cluster::addServer);
    forwardPorts(server);
    return server;
  }

  /** Adds command-line flags to each later process of {@code node}. */
  void setFlags(LocalNode node, List<String> flags) {
    flagsByNode.put(node, flags);
  }

  public void start(LocalNode node) {
    start(List.of(node));
  }

  /** Starts {@code nodes} and waits until they are ready, which takes an active coordinator. */
  public void start(List<LocalNode> nodes) {
    launch(nodes);
    waitUntilReady(nodes);
  }

  /** Adds environment variables to each later process of {@code node}. */
  void setEnvironment(LocalNode node, Map<String, String> environment) {
    environments.put(node, environment);
  }

  /** Starts {@code nodes} without waiting for them. */
  public void launch(List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      checkState(
          callUnchecked(
              () ->
                  node.start(
                      environments.getOrDefault(node, Map.of()),
                      flagsByNode.getOrDefault(node, List.of()))),
          "%s is already running",
          node);
      processes.put(node, callUnchecked(node::findProcess).orElseThrow());
    }
  }

  public void waitUntilReady(List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      Waits.waitUntil(
          node + " is ready",
          () -> {
            checkNoProcessFailed();
            return node.isReady();
          });
    }
  }

  /** Runs a {@code rowshard} command against this cluster. */
  @CanIgnoreReturnValue
  CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        RowshardCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                ObjectArrays.concat(arguments, "--bootstrap-servers=" + getBootstrapServers()));
    return new CommandResult(exitCode, output.toString());
  }

  /** Waits until the log file of {@code node} contains {@code text}. */
  void waitUntilLogged(LocalNode node, String text) {
    Waits.waitUntil(
        node + " has logged '" + text + "'",
        () -> {
          checkNoProcessFailed();
          return callUnchecked(() -> Files.readString(node.getLogFile())).contains(text);
        });
  }

  public void kill(LocalNode node) {
    kill(List.of(node));
  }

  /** Sends SIGKILL to all of {@code nodes} before waiting for any. */
  public void kill(List<LocalNode> nodes) {
    checkNoProcessFailed();
    List<ProcessHandle> killed = nodes.stream().map(this::removeProcess).toList();
    killed.forEach(ProcessHandle::destroyForcibly);
    killed.forEach(TestCluster::waitForExit);
  }

  /** Sends SIGTERM, as a service manager does. */
  public void stop(LocalNode node) {
    checkNoProcessFailed();
    ProcessHandle process = removeProcess(node);
    process.destroy();
    waitForExit(process);
  }

  public void pause(LocalNode node) {
    runCommand("kill -STOP", node);
  }

  public void resume(LocalNode node) {
    runCommand("kill -CONT", node);
  }

  /** Restricts all threads of a running node to one core. Needs Linux. */
  public void pinToCore(LocalNode node, int coreIndex) {
    runCommand("taskset -a -c -p " + coreIndex, node);
  }

  public void eraseDisk(LocalNode node) {
    checkState(!isRunning(node), "%s is running", node);
    callUnchecked(
        () -> {
          MoreFiles.deleteRecursively(
              node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
          return node;
        });
  }

  /** Copies a running node's disk while the node is paused, like a snapshot of its volume. */
  public Path copyDisk(LocalNode node) {
    Path copy =
        callUnchecked(() -> Files.createTempDirectory(cluster.getDirectory(), node + "-copy-"))
            .resolve("disk");
    pause(node);
    callUnchecked(() -> copyDirectory(node.getDataDirectory(), copy));
    resume(node);
    return copy;
  }

  /**
   * Leaves a stopped node without its directory, and returns the argument for {@link #restoreDisk}.
   */
  Path unmountDisk(LocalNode node) {
    checkState(!isRunning(node), "%s is running", node);
    return callUnchecked(
        () ->
            Files.move(
                node.getDataDirectory(), cluster.getDirectory().resolve(node + "-unmounted")));
  }

  /** Flips one bit of {@code content} in each of the node's log replicas that hold it. */
  void corruptLogs(LocalNode node, byte[] content) {
    Map<Path, Integer> offsets = findInLogs(node, content);
    checkState(!offsets.isEmpty(), "no log replica of %s holds the content", node);
    offsets.forEach(
        (log, offset) -> {
          try (FileChannel file =
              FileChannel.open(log, StandardOpenOption.WRITE, StandardOpenOption.SYNC)) {
            file.write(ByteBuffer.wrap(new byte[] {(byte) (content[0] ^ 1)}), offset);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Returns the first offset of {@code content} in each log replica that holds it. */
  Map<Path, Integer> findInLogs(LocalNode node, byte[] content) {
    Map<Path, Integer> offsets = new HashMap<>();
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(node.getDataDirectory(), "*.log")) {
      for (Path log : logs) {
        try {
          offsets.put(log, Bytes.indexOf(Files.readAllBytes(log), content));
        } catch (NoSuchFileException e) {
          offsets.put(log, -1); // The running server has recycled the file.
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Maps.filterValues(offsets, offset -> offset >= 0);
  }

  public void restoreDisk(LocalNode node, Path copy) {
    eraseDisk(node);
    callUnchecked(() -> Files.move(copy, node.getDataDirectory()));
  }

  /** Throws an {@link AssertionError} if a node has exited by itself. */
  public void checkNoProcessFailed() {
    List<LocalNode> crashedNodes = listCrashedNodes();
    if (!crashedNodes.isEmpty()) {
      LocalNode node = crashedNodes.get(0);
      throw new AssertionError(node + " exited by itself; see " + node.getLogFile());
    }
  }

  /** Returns the nodes that have exited by themselves. */
  public List<LocalNode> listCrashedNodes() {
    return processes.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().isAlive()
                    && entry.getValue().equals(processes.get(entry.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void close() {
    killAllProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    if (proxy != null) {
      proxy.close();
    }
  }

  private void killAllProcesses() {
    processes.values().forEach(ProcessHandle::destroyForcibly);
    processes.values().forEach(TestCluster::waitForExit);
  }

  /** A server's first two ports are for clients and peers; a coordinator's first is for servers. */
  private void forwardPorts(LocalNode node) {
    if (proxy == null) {
      return;
    }
    List<Integer> ports = node.getPorts();
    if (getServers().contains(node)) {
      proxy.forwardPort(node.toString(), ports.get(0), CLIENT);
      proxy.forwardPort(node.toString(), ports.get(1));
    } else {
      proxy.forwardPort(node.toString(), ports.get(0));
    }
  }

  private Map<Long, String> listProcessNames() {
    Map<Long, String> names = new HashMap<>();
    names.put(ProcessHandle.current().pid(), CLIENT);
    processes.forEach((node, process) -> names.put(process.pid(), node.toString()));
    return names;
  }

  private ProcessHandle removeProcess(LocalNode node) {
    ProcessHandle process = processes.remove(node);
    checkState(process != null, "%s is not running", node);
    return process;
  }

  /** Runs a shell command whose last argument is the process ID of {@code node}. */
  private void runCommand(String commandPrefix, LocalNode node) {
    checkNoProcessFailed();
    ProcessHandle process = processes.get(node);
    checkState(process != null, "%s is not running", node);
    String command = commandPrefix + " " + process.pid();
    int exitCode =
        callUnchecked(new ProcessBuilder("sh", "-c", command)::start).onExit().join().exitValue();
    checkState(exitCode == 0, "'%s' for %s exited with %s", command, node, exitCode);
  }

  private static void waitForExit(ProcessHandle process) {
    process.onExit().join();
  }

  private static Path copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    return target;
  }

  static <T> T callUnchecked(IoCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
