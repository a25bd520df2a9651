package io.rowshard.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.load.ProgressListener;
import io.rowshard.benchmark.report.Json;
import io.rowshard.benchmark.report.RunResult;
import io.rowshard.benchmark.report.WriteStatistics;
import io.rowshard.benchmark.workload.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs workers in child processes. A child reads its task from the first line of its standard
 * input, writes messages to its standard output, and exits when its standard input closes.
 */
final class WorkerProcesses {
  private static final String MESSAGE_PREFIX = "bench-message ";

  /** Exactly one of {@code status}, {@code writes} and {@code result} is set. */
  private record Message(
      @Nullable String status,
      int second,
      @Nullable WriteStatistics writes,
      @Nullable RunResult result) {}

  private WorkerProcesses() {}

  /** Runs each task in a process started with {@code command}, and merges the results. */
  static RunResult runTasks(
      List<String> command, List<Worker.Task> tasks, ProgressListener listener) throws IOException {
    List<Process> processes = new ArrayList<>();
    try {
      for (Worker.Task task : tasks) {
        Process process =
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        processes.add(process);
        process.getOutputStream().write((Json.format(task) + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
      }
      RunResult[] results = new RunResult[tasks.size()];
      Threads.runInParallel(
          "supervisor",
          tasks.size(),
          tasks.size(),
          index -> results[index] = awaitResult(processes.get(index), listener));
      return RunResult.merge(List.of(results));
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  /** The body of a child process. */
  static void serveTask(Backend backend, PrintWriter output) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Worker.Task task =
        Json.parse(
            requireNonNull(input.readLine(), "standard input has no task"), Worker.Task.class);
    Thread watchdog =
        new Thread(
            () -> {
              try {
                input.lines().forEach(line -> {});
              } finally {
                Runtime.getRuntime().halt(1);
              }
            },
            "bench-parent-watchdog");
    watchdog.setDaemon(true);
    watchdog.start();

    Consumer<Message> sender =
        message -> {
          output.println(MESSAGE_PREFIX + Json.format(message));
          output.flush();
        };
    ProgressListener listener =
        new ProgressListener() {
          @Override
          public void onStatus(String message) {
            sender.accept(new Message(message, 0, null, null));
          }

          @Override
          public void onSecond(int second, WriteStatistics writes) {
            sender.accept(new Message(null, second, writes, null));
          }
        };
    sender.accept(new Message(null, 0, null, new Worker(task, backend, listener).run()));
  }

  private static RunResult awaitResult(Process process, ProgressListener listener) {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (!line.startsWith(MESSAGE_PREFIX)) {
          listener.onStatus(line);
          continue;
        }
        Message message = Json.parse(line.substring(MESSAGE_PREFIX.length()), Message.class);
        if (message.result() != null) {
          return message.result();
        } else if (message.writes() != null) {
          listener.onSecond(message.second(), message.writes());
        } else {
          listener.onStatus(requireNonNull(message.status()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException(
        "worker pid="
            + process.pid()
            + " ended without a result; exit_code="
            + process.onExit().join().exitValue());
  }
}
