package io.rowshard.testing.process;

import static io.rowshard.testing.process.TestCluster.callUnchecked;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.rowshard.cli.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Starts stopped nodes whose launcher belongs to a release that a finalized cluster refuses. */
record RefusedStarts(FaultRun run, Map<String, String> environment) {
  static final String REFUSAL = "the cluster has been finalized at cluster version 3";

  /** A process that the {@link TestCluster} does not track, because it may exit. */
  record Attempt(LocalNode node, LocalNode reporter, long logOffset) {
    void waitForRefusal(String cause) {
      Waits.waitUntil(
          reporter + " has logged '" + cause + "'",
          () -> {
            if (node.isReady()) {
              killNode();
              throw new AssertionError(node + " has joined the cluster with the old release");
            }
            return callUnchecked(
                    () ->
                        MoreFiles.asByteSource(reporter.getLogFile())
                            .slice(logOffset, Long.MAX_VALUE)
                            .asCharSource(UTF_8)
                            .read())
                .contains(cause);
          });
    }

    void killNode() {
      callUnchecked(
          () -> {
            node.kill();
            return node;
          });
    }
  }

  /** Starts {@code node}, whose refusal must appear in the log of {@code reporter}. */
  Attempt startNode(LocalNode node, LocalNode reporter) {
    Attempt attempt =
        new Attempt(node, reporter, callUnchecked(() -> Files.size(reporter.getLogFile())));
    callUnchecked(() -> node.start(environment, List.of()));
    callUnchecked(node::findProcess)
        .ifPresent(
            process -> Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly)));
    return attempt;
  }

  /** The node must exit with {@code cause}, and leave every file as it was. */
  void verifyOwnDirectory(LocalNode node, String cause) {
    Map<Path, HashCode> expectedHashes = callUnchecked(() -> hashFiles(node));
    startNode(node, node).waitForRefusal(cause);
    Waits.waitUntil(node + " has exited", () -> callUnchecked(node::findProcess).isEmpty());
    Map<Path, HashCode> hashes = callUnchecked(() -> hashFiles(node));
    if (!hashes.equals(expectedHashes)) {
      throw new AssertionError(
          "%s has changed its files: %s".formatted(node, Maps.difference(expectedHashes, hashes)));
    }
  }

  /** The node must be refused, and stay out while the cluster saves further writes. */
  void verifyEmptyDirectory(LocalNode node, LocalNode reporter) {
    Path directory = run.getCluster().unmountDisk(node);
    Attempt attempt = startNode(node, reporter);
    attempt.waitForRefusal(REFUSAL);
    run.waitUntilAvailable();
    attempt.waitForRefusal(REFUSAL);
    attempt.killNode();
    run.getCluster().restoreDisk(node, directory);
  }

  private static Map<Path, HashCode> hashFiles(LocalNode node) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.crc32c()));
      }
    }
    return hashes;
  }
}
