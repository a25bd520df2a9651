package io.rowshard.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CompilerPriorityTest {
  @Test
  void lowersOnlyTheOptimizingCompiler() throws Exception {
    List<String> threadIds = CompilerPriority.listCompilerThreadIds();
    assumeThat(threadIds).as("the optimizing compiler's threads on Linux").isNotEmpty();
    int processNiceValue = readNiceValue(Path.of("/proc/self"));
    assumeThat(processNiceValue).isLessThan(10);

    CompilerPriority.lowerOptimizingCompilers();

    // The JVM may end further compiler threads at any time, but never the first.
    assertThat(readNiceValue(Path.of("/proc/self/task", threadIds.get(0)))).isEqualTo(10);
    assertThat(readNiceValue(Path.of("/proc/self"))).isEqualTo(processNiceValue);
    assertThat(readNiceValue(Path.of("/proc/thread-self"))).isEqualTo(processNiceValue);
  }

  private static int readNiceValue(Path directory) throws IOException {
    String status = Files.readString(directory.resolve("stat"));
    String fieldsAfterName = status.substring(status.lastIndexOf(')') + 2);
    return Integer.parseInt(Splitter.on(' ').splitToList(fieldsAfterName).get(16));
  }
}
