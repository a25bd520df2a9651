package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Finds the simulation seeds that catch injected bugs. */
final class BugSeeds {
  private static final int MAX_BATCH_SEED_COUNT = 8;

  private BugSeeds() {}

  /**
   * Returns the known seed of {@code bug} if it matches, and otherwise the lowest one that does.
   */
  static long findSeed(Enum<?> bug, int maxSeed, LongPredicate catchesBug) throws IOException {
    long knownSeed = readKnownSeed(bug);
    OptionalLong seed =
        catchesBug.test(knownSeed) ? OptionalLong.of(knownSeed) : OptionalLong.empty();
    // A batch runs on those of JUnit's threads that are idle. Batches grow, because most searches
    // end within a few seeds.
    for (long first = 1, count = 1;
        seed.isEmpty() && first <= maxSeed;
        first += count, count = Math.min(2 * count, MAX_BATCH_SEED_COUNT)) {
      seed =
          LongStream.range(first, Math.min(first + count, maxSeed + 1L))
              .parallel()
              .filter(each -> each != knownSeed && catchesBug.test(each))
              .findFirst();
    }
    assertThat(seed).as("a seed up to maxSeed=%d that catches bug=%s", maxSeed, bug).isPresent();
    System.out.println("Caught by seed: " + bug + "=" + seed.getAsLong());
    return seed.getAsLong();
  }

  /** A change of the product can change what a seed reaches, so a known seed only saves time. */
  private static long readKnownSeed(Enum<?> bug) throws IOException {
    Properties seeds = new Properties();
    try (InputStream input = BugSeeds.class.getResourceAsStream("/injected-bug-seeds.properties")) {
      seeds.load(input);
    }
    return Long.parseLong(seeds.getProperty(bug.name(), "1"));
  }
}
