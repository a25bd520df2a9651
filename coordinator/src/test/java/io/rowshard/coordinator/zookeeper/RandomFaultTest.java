package io.rowshard.coordinator.zookeeper;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The properties {@code ensemble.firstSeed} and {@code ensemble.seedCount} select other seeds. */
class RandomFaultTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("ensemble.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("ensemble.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void committedEntriesSurviveAndTheEnsembleRecovers(long seed, @TempDir Path directory)
      throws Exception {
    RandomFaultRun.runSeed(seed, directory);
  }
}
