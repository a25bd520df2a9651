package io.rowshard.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Ends processes that need not be children of this one. */
final class Processes {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private Processes() {}

  /** Sends SIGKILL in list order, and waits until all ports and file locks are released. */
  static void killAll(List<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroyForcibly);
    for (ProcessHandle process : processes) {
      if (!Polling.waitUntil(KILL_TIMEOUT, () -> !process.isAlive() || isZombie(process))) {
        throw new IOException(
            "pid %d still runs %d s after SIGKILL"
                .formatted(process.pid(), KILL_TIMEOUT.toSeconds()));
      }
    }
  }

  /** An ended process counts as alive until it is reaped, which some containers never do. */
  private static boolean isZombie(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc", process.pid() + "/status"));
      return status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1");
    } catch (IOException e) {
      return false; // The process is gone, or the system is not Linux.
    }
  }
}
