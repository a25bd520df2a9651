package io.rowshard.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.ByteStreams;
import io.rowshard.runtime.ExponentialBackoff;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.ExitCode;

/**
 * Runs one server process for each of a machine's data directories, merges their logs, and restarts
 * those that exit. A server stops when its standard input ends, so none outlives this process.
 */
final class ServerSupervisor {
  static final String SUPERVISED_FLAG = "--supervised";

  /** A server with a failed disk exits at each start, which costs seconds of CPU. */
  private static final ExponentialBackoff RESTART_BACKOFF =
      new ExponentialBackoff(SECONDS.toNanos(1), MINUTES.toNanos(1));

  /** Above the time that a server allows for its final records. */
  private static final long STOP_TIMEOUT_NANOS = SECONDS.toNanos(8);

  private final List<String> command;
  private final CompletableFuture<Integer> lastExitCode = new CompletableFuture<>();

  // Guarded by this.
  private final Set<Process> processes = new HashSet<>();
  private final Set<Integer> startableInstances = new HashSet<>();
  private boolean isStopping;

  /** {@code command} starts one server once the flag {@code --instance} is added. */
  ServerSupervisor(List<String> command) {
    this.command = command;
  }

  /** Returns the last exit code once the latest start of every server has been refused. */
  int runServers(List<Integer> instances) throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopServers));
    synchronized (this) {
      for (int instance : instances) {
        Process process = startServer(instance);
        Thread thread = new Thread(() -> superviseServer(instance, process), "server-" + instance);
        thread.setDaemon(true);
        thread.start();
      }
    }
    return lastExitCode.join();
  }

  /** Makes this server stop as after SIGTERM when its supervisor ends. */
  static void exitWithSupervisor() {
    Thread thread =
        new Thread(
            () -> {
              try {
                ByteStreams.exhaust(System.in);
              } catch (IOException e) {
                System.err.println("The pipe from the supervisor failed: " + e.getMessage());
              }
              System.exit(ExitCode.OK);
            },
            "supervisor-pipe");
    thread.setDaemon(true);
    thread.start();
  }

  private synchronized Process startServer(int instance) throws IOException {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(List.of("--instance=" + instance, SUPERVISED_FLAG));
    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    processes.add(process);
    startableInstances.add(instance);
    return process;
  }

  private void superviseServer(int instance, Process firstProcess) {
    try {
      Process process = firstProcess;
      for (int restartCount = 0; ; restartCount++) {
        long startNanos = System.nanoTime();
        int exitCode = copyLogUntilExit(instance, process);
        if (System.nanoTime() - startNanos > RESTART_BACKOFF.maxNanos()) {
          restartCount = 0;
        }
        long delayNanos = RESTART_BACKOFF.getDelayNanos(restartCount);
        if (!recordExit(instance, process, exitCode)) {
          return;
        }
        printLine(
            instance,
            "exited with status=%d, and restarts in %d s"
                .formatted(exitCode, NANOSECONDS.toSeconds(delayNanos)));
        NANOSECONDS.sleep(delayNanos);
        synchronized (this) {
          if (isStopping) {
            return;
          }
          process = startServer(instance);
        }
      }
    } catch (IOException | InterruptedException e) {
      printLine(instance, "cannot be supervised, so all servers stop: " + e);
      lastExitCode.complete(ExitCode.SOFTWARE);
    }
  }

  private static int copyLogUntilExit(int instance, Process process)
      throws IOException, InterruptedException {
    try (BufferedReader log = process.inputReader(UTF_8)) {
      for (String line; (line = log.readLine()) != null; ) {
        printLine(instance, line);
      }
    }
    return process.waitFor();
  }

  /** Returns whether the server should restart. */
  private synchronized boolean recordExit(int instance, Process process, int exitCode) {
    processes.remove(process);
    notifyAll();
    // These codes report a refused start. A signal and an abort have others.
    if (exitCode == ExitCode.SOFTWARE || exitCode == ExitCode.USAGE) {
      startableInstances.remove(instance);
    }
    if (startableInstances.isEmpty()) {
      printLine(instance, "exited with status=%d, and no server can start".formatted(exitCode));
      isStopping = true;
      lastExitCode.complete(exitCode);
    }
    return !isStopping;
  }

  private synchronized void stopServers() {
    isStopping = true;
    // Process.destroy would also close the pipe that carries the last lines of the log.
    processes.forEach(process -> process.toHandle().destroy());
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT_NANOS;
    try {
      while (!processes.isEmpty() && System.nanoTime() < deadlineNanos) {
        NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    processes.forEach(Process::destroyForcibly);
  }

  private static void printLine(int instance, String line) {
    System.err.println("server-" + instance + ": " + line);
  }
}
