package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.KeySampler;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.Run.KeySample;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Estimates how a range's bytes spread over its row keys, without reading a data block. */
final class KeyDistribution {
  private static final int MEMTABLE_SAMPLE_COUNT = 256;

  /** The runs of a range share this many samples, which take 4 MiB with the longest keys. */
  private static final int RANGE_SAMPLE_COUNT = 1024;

  private static final int MIN_RUN_SAMPLE_COUNT = 8;

  /** Makes a memtable's bytes comparable with those of runs. */
  private static final int ASSUMED_COMPRESSION_RATIO = 2;

  private KeyDistribution() {}

  /** Returns the bytes of {@code run} that lie within the range's bounds. */
  static CompletableFuture<Long> measureBytes(RangeState state, Run run) {
    return Futures.collectAll(sampleRun(state, run, /* sampleCount= */ 1))
        .thenApply(
            parts -> parts.stream().flatMap(List::stream).mapToLong(KeySample::byteCount).sum());
  }

  private static List<CompletableFuture<List<KeySample>>> sampleRun(
      RangeState state, Run run, int sampleCount) {
    KeySampler sampler =
        new KeySampler(
            state.engine.mergedRows(),
            state.rangeId,
            state.engine.config().partitionBytes(),
            sampleCount);
    List<CompletableFuture<List<KeySample>>> parts = new ArrayList<>();
    for (Namespace namespace : Namespace.values()) {
      parts.add(
          run.sampleKeys(
              namespace.getLowerBound(state.startKey),
              namespace.getUpperBound(state.endKey),
              sampler));
    }
    return parts;
  }

  /** Returns the row key nearest to the median that has a sampled row below it, or null. */
  static CompletableFuture<byte @Nullable []> findSplitKey(RangeState state) {
    List<CompletableFuture<List<KeySample>>> parts = new ArrayList<>();
    state.getMemtables().forEach(memtable -> parts.add(completedFuture(sampleMemtable(memtable))));
    int sampleCount =
        Math.max(MIN_RUN_SAMPLE_COUNT, RANGE_SAMPLE_COUNT / Math.max(1, state.getRuns().size()));
    state.getRuns().forEach(run -> parts.addAll(sampleRun(state, run, sampleCount)));
    return Futures.collectAll(parts)
        .thenApply(
            samples ->
                findMedian(
                    samples.stream()
                        .flatMap(List::stream)
                        .map(KeyDistribution::toRowKeySample)
                        .filter(sample -> state.containsRow(sample.key()))
                        .sorted((left, right) -> left.key().compare(right.key()))
                        .toList()));
  }

  private static List<KeySample> sampleMemtable(Memtable memtable) {
    List<byte[]> keys = memtable.sampleKeys(MEMTABLE_SAMPLE_COUNT);
    long byteCount = memtable.getMemoryBytes() / ASSUMED_COMPRESSION_RATIO;
    return keys.stream()
        .map(Slice::of)
        .filter(key -> !EntryKey.isHashed(key))
        .map(key -> new KeySample(key, byteCount / keys.size()))
        .toList();
  }

  private static KeySample toRowKeySample(KeySample sample) {
    return new KeySample(EntryKey.sliceRowKey(sample.key(), new Slice()), sample.byteCount());
  }

  private static byte @Nullable [] findMedian(List<KeySample> samples) {
    long totalBytes = samples.stream().mapToLong(KeySample::byteCount).sum();
    Slice median = null;
    long leastImbalance = Long.MAX_VALUE;
    long lowerBytes = 0;
    for (int index = 1; index < samples.size(); index++) {
      KeySample previous = samples.get(index - 1);
      lowerBytes += previous.byteCount();
      long imbalance = Math.abs(totalBytes - 2 * lowerBytes);
      if (imbalance < leastImbalance && samples.get(index).key().compare(previous.key()) > 0) {
        median = samples.get(index).key();
        leastImbalance = imbalance;
      }
    }
    return median == null ? null : median.toByteArray();
  }
}
