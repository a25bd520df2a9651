package io.rowshard.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM's optimizing compiler yield the CPU. After a restart or a failover it would take a
 * third of a saturated server's CPU, mostly for methods that seldom run. The JVM's own option also
 * lowers the fast compiler, without which code stays interpreted. See
 * journal/design/failover/busy-recovery.md.
 */
final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  /** A tenth of another thread's share, so that a server that stays busy still gets fast code. */
  private static final String NICE_VALUE = "10";

  private CompilerPriority() {}

  /** Has no effect except on Linux, where a priority belongs to one thread. Blocks. */
  static void lowerOptimizingCompilers() throws InterruptedException {
    try {
      List<String> threadIds = listCompilerThreadIds();
      if (threadIds.isEmpty()) {
        return;
      }
      List<String> command = new ArrayList<>(List.of("renice", NICE_VALUE, "-p"));
      command.addAll(threadIds);
      Process renice = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(renice.getInputStream().readAllBytes(), ISO_8859_1);
      if (renice.waitFor() != 0) {
        throw new IOException(output.strip());
      }
    } catch (IOException e) {
      LOG.info(
          "The optimizing compiler keeps its priority, because renice failed: {}", e.getMessage());
    }
  }

  static List<String> listCompilerThreadIds() throws IOException {
    List<String> threadIds = new ArrayList<>();
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return threadIds;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        if (isOptimizingCompiler(thread)) {
          threadIds.add(thread.getFileName().toString());
        }
      }
    }
    return threadIds;
  }

  private static boolean isOptimizingCompiler(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"), ISO_8859_1).startsWith("C2 Compiler");
    } catch (NoSuchFileException e) {
      return false; // The thread has ended.
    }
  }
}
