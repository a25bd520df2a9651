package io.rowshard.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.rowshard.node.NodeState;
import io.rowshard.node.config.NodeConfig;
import io.rowshard.node.config.NodeRole;
import io.rowshard.node.http.StatusPage;
import io.rowshard.runtime.Address;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}. Its process is found through a PID file outside its data
 * directory, so any process can control it, also after that directory was emptied.
 */
public final class LocalNode {
  private static final int LOG_TAIL_BYTES = 4096;

  private final Path clusterDirectory;
  private final int index;
  private final NodeConfig config;
  private final List<String> arguments;
  private volatile @Nullable Process child;
  private volatile @Nullable Path launcher;

  LocalNode(Path clusterDirectory, int index, NodeConfig config, List<String> arguments) {
    this.clusterDirectory = clusterDirectory;
    this.index = index;
    this.config = config;
    this.arguments = arguments;
  }

  public NodeRole getRole() {
    return config.getRole();
  }

  public int getIndex() {
    return index;
  }

  /** Returns a server's address for clients, or a coordinator's address for servers. */
  public Address getAddress() {
    return config.getAddress();
  }

  String getStatusPageUrl() throws IOException {
    return (config.loadCredentials() == null ? "http://" : "https://")
        + config.getHttpAddress()
        + StatusPage.PATH;
  }

  /** Returns every port that the node opens: first that of its address, last the HTTP port. */
  public List<Integer> getPorts() {
    return config.getPorts();
  }

  public Path getDataDirectory() {
    return config.getDataDirectory();
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(this + ".log");
  }

  private Path getPidFile() {
    return clusterDirectory.resolve("pids").resolve(this + ".pid");
  }

  /** Identifies the process, so that a reused PID is never mistaken for it. */
  private String getMarker() {
    return "-Drowshard.node=" + clusterDirectory.resolve(toString());
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    Long pid;
    try {
      pid = Longs.tryParse(Files.readString(getPidFile()).strip());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    return Optional.ofNullable(pid).flatMap(ProcessHandle::of).filter(this::isRunningNode);
  }

  private boolean isRunningNode(ProcessHandle process) {
    Process started = child;
    if (started != null && started.pid() == process.pid() && started.isAlive()) {
      return true; // Its command line is briefly empty during exec.
    }
    return process.info().commandLine().orElse("").contains(getMarker() + " ");
  }

  /** Returns the node's state, or nothing if it is not running or does not answer in time. */
  public Optional<NodeState> fetchState() {
    try {
      Optional<ProcessHandle> process = findProcess();
      if (process.isEmpty()) {
        return Optional.empty();
      }
      return Optional.of(NodeState.fetch(config.getHttpAddress(), config.loadCredentials()))
          .filter(state -> state.pid() == process.get().pid());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public boolean isReady() {
    return fetchState().filter(NodeState::ready).isPresent();
  }

  public boolean isActive() {
    return fetchState().filter(NodeState::active).isPresent();
  }

  /**
   * Starts the process unless it is running, and does not wait for it. The process has this JVM's
   * class path and CPU affinity, and outlives it.
   *
   * @return whether a process was started
   */
  public boolean start() throws IOException {
    return start(Map.of(), List.of());
  }

  /**
   * Starts later processes through {@code launcher}, the {@code bin/rowshard} of another
   * installation. Only this object finds such a process.
   */
  public void setLauncher(Path launcher) {
    this.launcher = launcher;
  }

  /** Like {@link #start()}, with further environment variables and command-line flags. */
  public boolean start(Map<String, String> environment, List<String> flags) throws IOException {
    Files.createDirectories(getLogFile().getParent());
    Files.createDirectories(getPidFile().getParent());
    synchronized (LocalNode.class) { // A file lock excludes only other processes.
      try (FileChannel lockFile =
          FileChannel.open(getPidFile().resolveSibling("lock"), CREATE, WRITE)) {
        lockFile.lock();
        if (findProcess().isPresent()) {
          return false;
        }
        ProcessBuilder builder = new ProcessBuilder(createCommand());
        builder.command().addAll(flags);
        // As in bin/rowshard, so that glibc returns freed large buffers to the kernel.
        builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "1048576");
        builder.environment().putAll(environment);
        Process process =
            builder
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
                .start();
        child = process;
        Files.writeString(getPidFile(), process.pid() + "\n");
        return true;
      }
    }
  }

  private List<String> createCommand() {
    List<String> command = new ArrayList<>();
    // In its own session, the node receives no signal from the terminal that started it.
    Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .map(directory -> Path.of(directory, "setsid"))
        .filter(Files::isExecutable)
        .findFirst()
        .ifPresent(setsid -> command.add(setsid.toString()));
    Path script = launcher;
    command.addAll(script == null ? createJavaCommand() : List.of(script.toString()));
    command.addAll(arguments);
    return command;
  }

  private List<String> createJavaCommand() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarker());
    command.add("-XX:ErrorFile=" + getLogFile().resolveSibling(this + "-crash-%p.log"));
    command.addAll(config.getJavaOptions());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(RowshardCommand.class.getName());
    return command;
  }

  /** Sends SIGKILL, and waits until the process has ended. */
  public void kill() throws IOException {
    Processes.killAll(findProcess().stream().toList());
  }

  /** Fails with the end of the log if the process has ended. */
  void checkRunning() throws IOException {
    if (findProcess().isEmpty()) {
      throw new IOException(
          this + " exited; the end of " + getLogFile() + " is:\n" + readLogTail());
    }
  }

  private String readLogTail() throws IOException {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      List<String> lines =
          new String(log.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    }
  }

  void checkPortsFree() throws IOException {
    config.checkPortsFree();
  }

  /** Returns a name such as {@code server-0}. */
  @Override
  public String toString() {
    return getRole() + "-" + index;
  }
}
