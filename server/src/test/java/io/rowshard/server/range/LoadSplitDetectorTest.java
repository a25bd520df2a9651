package io.rowshard.server.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LoadSplitDetectorTest {
  private static final int ROWS_PER_SECOND = 10_000;

  private final LoadSplitDetector detector = new LoadSplitDetector();
  private final Random random = new Random(1);
  private int maxPartCount = Limits.MAX_SPLIT_PART_COUNT;
  private double demandFactor = 1;
  private long rowCount;

  /** Applies rows in steps of a second, and returns the first split, or null after 100 steps. */
  private Release.@Nullable Split findSplit(LongSupplier keys, double splitRowsPerSecond) {
    for (int step = 0; step < 100; step++) {
      for (int i = 0; i < ROWS_PER_SECOND; i++) {
        long nowMillis = rowCount++ * 1000 / ROWS_PER_SECOND;
        long deadlineMillis = (long) (nowMillis / demandFactor) + 30_000;
        byte[] key = Longs.toByteArray(keys.getAsLong());
        ByteBuf buffer = Unpooled.buffer(64);
        MutationView.writePrefix(
            buffer, MutationType.DELETE, 1, deadlineMillis, key, new byte[0], 0);
        detector.addWrite(new MutationView().wrap(buffer, 0), nowMillis);
      }
      Release.Split split = detector.endStep(1, splitRowsPerSecond, () -> maxPartCount);
      if (split != null) {
        return split;
      }
    }
    return null;
  }

  private List<Long> findKeys(LongSupplier keys, double splitRowsPerSecond) {
    return requireNonNull(findSplit(keys, splitRowsPerSecond)).keys().stream()
        .map(key -> Longs.fromByteArray(key.toByteArray()))
        .toList();
  }

  private long chooseUniformKey() {
    return random.nextInt(1000);
  }

  private long getElapsedSeconds() {
    return rowCount / ROWS_PER_SECOND;
  }

  @Test
  void halvesLoadJustAboveThresholdAfterFifteenSeconds() {
    assertThat(findKeys(this::chooseUniformKey, 9_000))
        .singleElement()
        .matches(key -> Math.abs(key - 500) < 60);
    assertThat(getElapsedSeconds()).isEqualTo(15);
  }

  @Test
  void splitsHighLoadAtItsQuantilesAfterThreeSeconds() {
    List<Long> keys = findKeys(this::chooseUniformKey, 950);

    assertThat(keys).hasSize(20);
    for (int index = 0; index < keys.size(); index++) {
      assertThat(Math.abs(keys.get(index) - 1000 * (index + 1) / 21)).isLessThan(60);
    }
    assertThat(getElapsedSeconds()).isEqualTo(3);
  }

  @Test
  void limitsThePartCount() {
    maxPartCount = 2;
    assertThat(findKeys(this::chooseUniformKey, 2_000))
        .singleElement()
        .matches(key -> Math.abs(key - 500) < 60);
  }

  @Test
  void countsTheDemandThatWaitsInClients() {
    demandFactor = 3;

    List<Float> rates =
        requireNonNull(findSplit(this::chooseUniformKey, 2_000)).partRowsPerSecond();

    assertThat(rates).hasSizeBetween(28, 31);
    assertThat(rates.stream().mapToDouble(rate -> rate).sum())
        .isCloseTo(3 * ROWS_PER_SECOND, withinPercentage(5));
  }

  @Test
  void keepsRangeThatOnlyWorksOffBacklog() {
    demandFactor = 0.1;
    assertThat(findSplit(this::chooseUniformKey, 2_000)).isNull();
  }

  @Test
  void keepsRangeBelowThreshold() {
    assertThat(findSplit(this::chooseUniformKey, ROWS_PER_SECOND + 1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 2_000, 9_000})
  void keepsRangeWithOneHotRow(int splitRowsPerSecond) {
    assertThat(
            findSplit(() -> random.nextInt(20) == 0 ? chooseUniformKey() : 500, splitRowsPerSecond))
        .isNull();
  }

  @Test
  void reportsThePartOfHotRowAsBusiest() {
    List<Float> rates =
        requireNonNull(findSplit(() -> random.nextBoolean() ? chooseUniformKey() : 500, 1_000))
            .partRowsPerSecond();

    assertThat(rates)
        .filteredOn(rate -> rate > 1_000)
        .singleElement()
        .matches(rate -> rate > 4_500);
  }

  /** The keys are times, which differ among the writers by up to {@code spreadSeconds}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void keepsRangeWithAscendingKeys(int spreadSeconds) {
    assertThat(findSplit(() -> rowCount + random.nextInt(1 + spreadSeconds * ROWS_PER_SECOND), 200))
        .isNull();
  }

  @Test
  void separatesSeveralAscendingSeries() {
    long seriesWidth = 1L << 32;

    List<Long> keys = findKeys(() -> random.nextInt(4) * seriesWidth + rowCount, 200);

    assertThat(keys).hasSize(3);
    assertThat(keys.stream().map(key -> key / seriesWidth)).isSubsetOf(0L, 1L, 2L, 3L);
  }

  @Test
  void splitsLoadThatCyclesThroughItsKeysInSeconds() {
    assertThat(findKeys(() -> rowCount % (3 * ROWS_PER_SECOND), 1_000)).hasSizeGreaterThan(10);
  }
}
