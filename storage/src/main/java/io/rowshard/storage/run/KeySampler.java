package io.rowshard.storage.run;

import io.rowshard.protocol.Limits;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.Run.KeySample;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory of {@link Run#sampleKeys}.
 *
 * @param memory grants the memory for each partition that is loaded
 * @param partitionBytes the size of a partition of short keys
 * @param sampleCount about how many samples of a run are kept
 */
public record KeySampler(MemoryPool memory, long rangeId, int partitionBytes, int sampleCount) {
  private static final Slice LONGEST_KEY =
      Slice.of(new byte[Limits.MAX_ROW_KEY_BYTES + Limits.MAX_IDEMPOTENCY_KEY_BYTES]);

  /** Runs {@code load} once there is memory for one partition, both stored and decoded. */
  CompletableFuture<List<KeySample>> loadSamples(
      Supplier<CompletableFuture<List<KeySample>>> load) {
    MemoryPool.Reservation reservation =
        memory.reserve(rangeId, 2 * RunBuilder.scaleForKey(partitionBytes, LONGEST_KEY));
    return reservation
        .awaitGrant()
        .thenCompose(granted -> load.get())
        .whenComplete((samples, failure) -> reservation.release());
  }

  /**
   * Combines ascending {@code samples} into the first, the last and at most {@code count} others,
   * with the same total size. The keys are copies, because a slice would retain its whole index.
   */
  static List<KeySample> reduceSamples(List<KeySample> samples, int count) {
    long stepBytes =
        samples.size() <= count
            ? 0
            : samples.stream().mapToLong(KeySample::byteCount).sum() / count + 1;
    List<KeySample> reduced = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < samples.size(); index++) {
      KeySample sample = samples.get(index);
      byteCount += sample.byteCount();
      if (index == 0 || index == samples.size() - 1 || byteCount >= stepBytes) {
        reduced.add(new KeySample(Slice.of(sample.key().toByteArray()), byteCount));
        byteCount = 0;
      }
    }
    return reduced;
  }
}
