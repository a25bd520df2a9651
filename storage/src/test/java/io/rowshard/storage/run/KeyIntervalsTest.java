package io.rowshard.storage.run;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class KeyIntervalsTest {
  private static final byte[] ALPHABET = {0, 1, '0', '9', 'a', -1};

  private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);

  private KeyIntervals buildIntervals(int minGapRatio, int maxGapCount) throws IOException {
    KeyIntervalBuilder builder = new KeyIntervalBuilder(minGapRatio, maxGapCount);
    keys.forEach(key -> builder.addKey(Slice.of(key)));
    return KeyIntervals.parse(builder.buildBounds());
  }

  private static byte[] generateKey(Random random) {
    byte[] key = new byte[1 + random.nextInt(6)];
    for (int index = 0; index < key.length; index++) {
      key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return key;
  }

  @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
  void neverExcludesOrSkipsStoredKey(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    keys.clear();
    for (int count = random.nextInt(300); count > 0; count--) {
      keys.add(generateKey(random));
    }
    int maxGapCount = random.nextInt(40);
    KeyIntervals intervals = buildIntervals(1 << random.nextInt(11), maxGapCount);

    assertThat(intervals.getCount()).isLessThanOrEqualTo(1 + maxGapCount);
    assertThat(keys).allMatch(key -> intervals.contains(Slice.of(key)));
    for (int count = 0; count < 100; count++) {
      byte[] probe = generateKey(random);
      byte[] next = keys.ceiling(probe);
      Slice bound = intervals.findLowerBound(Slice.of(probe));
      assertThat(bound == null).isEqualTo(next == null);
      if (bound != null) {
        assertThat(bound.compare(probe)).isNotNegative();
        assertThat(bound.compare(next)).isNotPositive();
      }
    }
  }

  @Test
  void separatesDevicesButNotDecimalCarries() throws IOException {
    for (int device = 0; device < 60; device++) {
      for (long millis = 1_799_999_000_000L; millis < 1_800_001_000_000L; millis += 1_003) {
        keys.add((device + "/" + millis).getBytes(US_ASCII));
      }
    }
    assertThat(buildIntervals(1024, KeyIntervalBuilder.MAX_GAP_COUNT).getCount()).isEqualTo(60);
  }

  @Test
  void boundsMemoryOfLongKeys() throws IOException {
    for (int index = 0; index < 4_000; index++) {
      keys.add((index / 10 + "x".repeat(4_000) + index).getBytes(US_ASCII));
    }
    KeyIntervals intervals = buildIntervals(1024, KeyIntervalBuilder.MAX_GAP_COUNT);
    assertThat(intervals.getCount()).isGreaterThan(1);
    assertThat(intervals.getMemoryBytes()).isLessThan(270 << 10);
  }
}
