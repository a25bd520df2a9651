package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkState;
import static io.rowshard.testing.process.TestCluster.callUnchecked;

import io.rowshard.cli.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Delays the syncs and synchronous writes of one node, with a preloaded library. It needs cc. */
final class SlowDisk {
  private static final String SOURCE =
      """
      #define _GNU_SOURCE
      #include <dlfcn.h>
      #include <fcntl.h>
      #include <stdio.h>
      #include <stdlib.h>
      #include <unistd.h>

      #define NEXT(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))

      static void delay_sync(void) {
        FILE *file = fopen(getenv("SYNC_DELAY_FILE"), "r");
        if (file != NULL) {
          unsigned delay_millis = 0;
          int field_count = fscanf(file, "%u", &delay_millis);
          fclose(file);
          if (field_count == 1) usleep(1000 * delay_millis);
        }
      }

      int fsync(int descriptor) {
        delay_sync();
        return NEXT(fsync)(descriptor);
      }

      int fdatasync(int descriptor) {
        delay_sync();
        return NEXT(fdatasync)(descriptor);
      }

      ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
        if (fcntl(descriptor, F_GETFL) & O_DSYNC) delay_sync();
        return NEXT(pwrite64)(descriptor, bytes, length, offset);
      }
      """;

  private final Path delayFile;

  /** Restarts {@code node} with the library, and without a delay. */
  SlowDisk(TestCluster cluster, LocalNode node) {
    delayFile = node.getLogFile().resolveSibling(node + ".sync-delay").toAbsolutePath();
    Path library = compileLibrary(delayFile.resolveSibling("slow_disk.so"));
    cluster.kill(node);
    cluster.setEnvironment(
        node, Map.of("LD_PRELOAD", library.toString(), "SYNC_DELAY_FILE", delayFile.toString()));
    cluster.start(node);
  }

  void setDelay(Duration delay) {
    callUnchecked(() -> Files.writeString(delayFile, String.valueOf(delay.toMillis())));
  }

  private static Path compileLibrary(Path library) {
    Path source =
        callUnchecked(() -> Files.writeString(library.resolveSibling("slow_disk.c"), SOURCE));
    ProcessBuilder compiler =
        new ProcessBuilder(
                "cc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
            .inheritIO();
    int exitCode = callUnchecked(compiler::start).onExit().join().exitValue();
    checkState(exitCode == 0, "%s exited with %s", compiler.command(), exitCode);
    return library;
  }
}
