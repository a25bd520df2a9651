package io.rowshard.server.range;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.client.MutationView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that divide one range's write demand into parts below the split rate.
 *
 * <p>It measures in periods. The first busy period starts the sampling, the second yields candidate
 * keys, and the third must confirm them, so neither one hot row nor ascending keys cause a split
 * that would not help. See journal/design/operations/multiway-splits.md.
 */
public final class LoadSplitDetector {
  /** A period ends sooner once it has the rows that the split rate gives in this many steps. */
  public static final int MAX_PERIOD_STEP_COUNT = 5;

  private static final int SAMPLE_COUNT = 1024;
  private static final int MAX_SAMPLE_COUNT = 4 * SAMPLE_COUNT;
  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /** Parts get this share of the split rate or slightly more, so that noise splits none again. */
  private static final double PART_RATE_SHARE = 0.5;

  /** Each part has more than this share of the mean part's load. */
  private static final double MIN_PART_RATIO = 0.4;

  /** A split that leaves this share of the load in one part is not worth its stall. */
  private static final double MAX_PART_SHARE = 0.8;

  /** The share of the load below a candidate key may change by this much in each step. */
  private static final double MAX_DRIFT_PER_STEP = 0.3 / MAX_PERIOD_STEP_COUNT;

  /** Limits the estimate when the rows' ages grow about as fast as the time. */
  private static final double MAX_DEMAND_FACTOR = 4;

  /** The rows of one period. */
  private static final class Period {
    /** Every this many rows, one is sampled. Zero unless the previous period was busy. */
    final long sampleStride;

    final int minStepCount;
    final List<byte[]> keys = new ArrayList<>(0);

    /** The time from each sampled row's application to its deadline. */
    final LongList remainingMillis = new LongArrayList(0);

    int keyBytes;
    long rowCount;
    int stepCount;
    double seconds;

    Period(long sampleStride, int minStepCount) {
      this.sampleStride = sampleStride;
      this.minStepCount = minStepCount;
    }

    /** Returns the share of the sorted samples that is below {@code key}. */
    double getShareBelow(byte[] key) {
      // The comparator never reports a match, so the search ends at the first key that is not less.
      int result =
          Collections.binarySearch(
              keys, key, (sample, target) -> Arrays.compareUnsigned(sample, target) < 0 ? -1 : 1);
      return (-result - 1.0) / keys.size();
    }
  }

  /** A candidate key, and the share of the latest period's load that is below it. */
  private record Bound(ByteString key, double share) {}

  private Period current = new Period(0, 1);

  /** The previous period, if it was busy and has samples. */
  private @Nullable Period previous;

  public void addWrite(MutationView mutation, long clusterMillis) {
    Period period = current;
    period.rowCount++;
    if (period.sampleStride > 0
        && period.rowCount % period.sampleStride == 0
        && period.keys.size() < MAX_SAMPLE_COUNT
        && period.keyBytes < MAX_SAMPLE_BYTES) {
      period.keys.add(
          ByteBufUtil.getBytes(
              mutation.getBuffer(), mutation.getKeyOffset(), mutation.getKeyLength()));
      period.keyBytes += mutation.getKeyLength();
      period.remainingMillis.add(mutation.getDeadlineMillis() - clusterMillis);
    }
  }

  /** Ends a step, and returns a split into at most {@code maxPartCount} parts if one is due. */
  public Release.@Nullable Split endStep(
      double stepSeconds, double splitRowsPerSecond, IntSupplier maxPartCount) {
    Period period = current;
    period.stepCount++;
    period.seconds += stepSeconds;
    double rowsPerSecond = period.rowCount / period.seconds;
    if (period.stepCount < period.minStepCount
        || (period.stepCount < MAX_PERIOD_STEP_COUNT
            && rowsPerSecond * period.stepCount < splitRowsPerSecond * MAX_PERIOD_STEP_COUNT)) {
      return null;
    }
    Period earlier = previous;
    boolean isBusy = rowsPerSecond >= splitRowsPerSecond;
    previous = isBusy && !period.keys.isEmpty() ? period : null;
    period.keys.sort(Arrays::compareUnsigned);
    if (earlier == null || previous == null) {
      current = new Period(isBusy ? 1 + period.rowCount / SAMPLE_COUNT : 0, 1);
      return null;
    }
    // If this period finds no key, longer ones may, as for a load that cycles through its keys.
    int minStepCount = Math.min(2 * period.stepCount, MAX_PERIOD_STEP_COUNT);
    current =
        new Period(
            1 + period.rowCount * minStepCount / period.stepCount / SAMPLE_COUNT, minStepCount);
    double demand = rowsPerSecond * estimateDemandFactor(earlier, period);
    int partCount =
        (int) Math.min(demand / (PART_RATE_SHARE * splitRowsPerSecond), maxPartCount.getAsInt());
    return createSplit(chooseBounds(earlier, period, partCount), demand);
  }

  /**
   * Returns the rate at which clients issue rows, divided by the rate at which they are applied. A
   * deadline is a fixed time after a row's issue, and the oldest rows go first. So if the rows of
   * one second were issued within a quarter of a second, the demand is four times the rate. The
   * factor is below 1 while a backlog shrinks.
   */
  private static double estimateDemandFactor(Period earlier, Period later) {
    double ageGrowthMillis =
        Quantiles.median().compute(earlier.remainingMillis.toLongArray())
            - Quantiles.median().compute(later.remainingMillis.toLongArray());
    double elapsedMillis = 1000 * (earlier.seconds + later.seconds) / 2;
    return 1 / Math.max(1 - ageGrowthMillis / elapsedMillis, 1 / MAX_DEMAND_FACTOR);
  }

  /** Returns the stable keys of {@code earlier} nearest to the quantiles of {@code later}. */
  private static List<Bound> chooseBounds(Period earlier, Period later, int partCount) {
    double maxDrift = MAX_DRIFT_PER_STEP * (earlier.stepCount + later.stepCount) / 2;
    List<Bound> candidates =
        earlier.keys.stream()
            .map(key -> new Bound(UnsafeByteOperations.unsafeWrap(key), later.getShareBelow(key)))
            .filter(
                bound ->
                    Math.abs(bound.share - earlier.getShareBelow(bound.key.toByteArray()))
                        <= maxDrift)
            .toList();
    List<Bound> bounds = new ArrayList<>();
    double lastShare = 0;
    int index = 0;
    for (int part = 1; part < partCount && !candidates.isEmpty(); part++) {
      double quantile = (double) part / partCount;
      while (index + 1 < candidates.size()
          && candidates.get(index).share + candidates.get(index + 1).share <= 2 * quantile) {
        index++;
      }
      Bound bound = candidates.get(index);
      if (Math.min(bound.share - lastShare, 1 - bound.share) > MIN_PART_RATIO / partCount) {
        bounds.add(bound);
        lastShare = bound.share;
      }
    }
    return bounds;
  }

  private static Release.@Nullable Split createSplit(List<Bound> bounds, double rowsPerSecond) {
    List<Float> partRates = new ArrayList<>();
    for (int part = 0; part <= bounds.size(); part++) {
      double share =
          (part == bounds.size() ? 1 : bounds.get(part).share)
              - (part == 0 ? 0 : bounds.get(part - 1).share);
      if (share >= MAX_PART_SHARE) {
        return null;
      }
      partRates.add((float) (share * rowsPerSecond));
    }
    return new Release.Split(
        bounds.stream().map(Bound::key).toList(), partRates, /* isAutomatic= */ true);
  }
}
