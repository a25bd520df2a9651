package io.rowshard.testing.process;

import io.rowshard.cli.LocalNode;
import io.rowshard.protocol.proto.ClockStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Offsets the wall clock of chosen nodes with libfaketime. The machine's clock is not changed. */
final class FakeClock {
  private static final Path LIBRARY_NAME = Path.of("faketime", "libfaketimeMT.so.1");

  private final FaultRun run;
  private final List<LocalNode> nodes;
  private final Path offsetFile;

  /** Restarts {@code nodes} one at a time, with their wall clocks ahead by {@code offset}. */
  FakeClock(FaultRun run, List<LocalNode> nodes, Duration offset) {
    this.run = run;
    this.nodes = nodes;
    offsetFile = nodes.get(0).getLogFile().resolveSibling(nodes.get(0) + ".faketime");
    writeOffset(offset);
    Map<String, String> environment =
        Map.of(
            "LD_PRELOAD", findLibrary().toString(),
            "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            // That workaround makes every timed wait of the JVM return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX", "0");
    for (LocalNode node : nodes) {
      run.getCluster().kill(node);
      run.getCluster().setEnvironment(node, environment);
      run.getCluster().start(node);
    }
    waitUntilReported(offset);
  }

  /** Returns when the cluster's status reports {@code offset} for each node. */
  void setOffset(Duration offset) {
    writeOffset(offset);
    waitUntilReported(offset);
  }

  private void waitUntilReported(Duration offset) {
    for (LocalNode node : nodes) {
      Waits.waitUntil(
          "status reports a skew of " + offset + " for " + node,
          () -> Math.abs(fetchSkewMillis(node) - offset.toMillis()) < 1_000);
    }
  }

  private long fetchSkewMillis(LocalNode node) {
    return run.getAdmin().getClusterStatus().getClocks().getSkewsList().stream()
        .filter(skew -> skew.getAddress().equals(run.getCluster().getAddress(node)))
        .mapToLong(ClockStatus.Skew::getSkewMillis)
        .findAny()
        .orElse(0);
  }

  private void writeOffset(Duration offset) {
    try {
      Path temporaryFile = offsetFile.resolveSibling(offsetFile.getFileName() + ".tmp");
      Files.writeString(temporaryFile, "%+d%n".formatted(offset.toSeconds()));
      Files.move(temporaryFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path findLibrary() {
    try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
      return directories
          .map(directory -> directory.resolve(LIBRARY_NAME))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalStateException(
                      "this scenario needs /usr/lib/*/"
                          + LIBRARY_NAME
                          + ", from the package libfaketime"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
