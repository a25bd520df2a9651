package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import java.util.ArrayDeque;

/**
 * Reads all local run replicas again and again at a limited rate, so that corruption is found while
 * the other replicas are intact.
 */
public final class RunScrubber {
  private final SegmentContext context;
  private final RunReplicaStore store;
  private final ArrayDeque<ReplicaName> pendingRuns = new ArrayDeque<>();

  public RunScrubber(SegmentContext context, RunReplicaStore store) {
    this.context = context;
    this.store = store;
  }

  /** A pass covers only the runs that exist now, so it ends however fast new ones arrive. */
  public void schedulePass() {
    pendingRuns.addAll(store.getRuns());
    context.loop().schedule(context.config().checkIntervalNanos(), this::scrubNextRun);
  }

  private void scrubNextRun() {
    ReplicaName run = pendingRuns.pollFirst();
    while (run != null && !store.hasRun(run.fileId())) {
      run = pendingRuns.pollFirst();
    }
    if (run == null) {
      schedulePass();
    } else {
      scrubChunk(run, 0);
    }
  }

  private void scrubChunk(ReplicaName run, long blockIndex) {
    long remainingBlockCount = run.tag() - blockIndex;
    int blockCount =
        (int) Math.min(remainingBlockCount, context.config().runChunkBytes() / BLOCK_BYTES);
    int byteCount = blockCount * BLOCK_BYTES;
    long delayNanos = SECONDS.toNanos(byteCount) / context.config().scrubBytesPerSecond();
    Runnable nextRun = this::scrubNextRun;
    Runnable nextChunk = () -> scrubChunk(run, blockIndex + blockCount);
    context
        .loop()
        .observe(
            store.verifyBlocks(run, blockIndex, blockCount),
            verified -> {
              context.metrics().scrubbedBytes.increment(byteCount);
              context
                  .loop()
                  .schedule(delayNanos, blockCount == remainingBlockCount ? nextRun : nextChunk);
            },
            failure -> {
              store.markCorrupt(run, failure);
              context.loop().schedule(delayNanos, nextRun);
            });
  }
}
