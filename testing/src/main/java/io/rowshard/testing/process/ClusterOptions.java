package io.rowshard.testing.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of the commands that run each of their scenarios on a new local cluster. */
public final class ClusterOptions {
  @Option(names = "--base-port", description = "The first of 2,000 loopback ports.")
  private int basePort = 24_000;

  @Option(
      names = "--dir",
      description = "The parent of the clusters' directories. Those of failed scenarios are kept.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of all nodes, such as memory=1GiB.",
      showDefaultValue = Visibility.NEVER)
  private Map<String, String> settings = new HashMap<>();

  @Option(names = "--keep", description = "Keeps the directories of passed scenarios too.")
  private boolean keepsDirectories;

  public int getBasePort() {
    return basePort;
  }

  public Map<String, String> getSettings() {
    return settings;
  }

  /**
   * Runs {@code scenario} in a new directory, prints its result or its failure, and returns whether
   * it passed.
   */
  public boolean runScenario(String name, Function<Path, ?> scenario) throws IOException {
    Path clusterDirectory =
        Files.createTempDirectory(Files.createDirectories(directory), name + "-");
    long startNanos = System.nanoTime();
    try {
      Object result = scenario.apply(clusterDirectory);
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
      System.out.printf("PASS %s in %d s: %s%n", name, seconds, result);
    } catch (AssertionError | RuntimeException failure) {
      System.out.printf("FAIL %s: logs and disks are in %s%n", name, clusterDirectory);
      failure.printStackTrace(System.out);
      return false;
    }
    if (!keepsDirectories) {
      MoreFiles.deleteRecursively(clusterDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return true;
  }
}
