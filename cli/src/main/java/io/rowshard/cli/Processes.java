package io.rowshard.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Ends processes that need not be children of this one. */
final class Processes {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  /** Above the time that a server allows for its final records. */
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);

  private Processes() {}

  /** Sends SIGTERM, and then SIGKILL to the processes that are paused or hang. */
  static void terminateAll(List<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroy);
    Polling.waitUntil(
        TERMINATION_TIMEOUT,
        () -> processes.stream().allMatch(process -> hasEnded(process) || isPaused(process)));
    killAll(processes);
  }

  /** Sends SIGKILL in list order, and waits until all ports and file locks are released. */
  static void killAll(List<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroyForcibly);
    for (ProcessHandle process : processes) {
      if (!Polling.waitUntil(KILL_TIMEOUT, () -> hasEnded(process))) {
        throw new IOException(
            "pid %d still runs %d s after SIGKILL"
                .formatted(process.pid(), KILL_TIMEOUT.toSeconds()));
      }
    }
  }

  /** An ended process counts as alive until it is reaped, which some containers never do. */
  private static boolean hasEnded(ProcessHandle process) {
    return !process.isAlive()
        || readStatus(process).containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
  }

  private static boolean isPaused(ProcessHandle process) {
    return readStatus(process).contains("State:\tT (stopped)");
  }

  private static List<String> readStatus(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", process.pid() + "/status"));
    } catch (IOException e) {
      return List.of(); // The process is gone, or the system is not Linux.
    }
  }
}
