package io.rowshard.segment;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Reads all local run replicas again and again at a limited rate, so that corruption is found while
 * the other replicas are intact.
 */
final class RunScrubber {
  private final SegmentContext context;
  private final RunReplicaStore store;

  RunScrubber(SegmentContext context, RunReplicaStore store) {
    this.context = context;
    this.store = store;
  }

  void schedulePass() {
    context.loop().schedule(context.config().checkIntervalNanos(), () -> scrubNextRun(0));
  }

  private void scrubNextRun(long previousFileId) {
    ReplicaName run = store.findNextRun(previousFileId);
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
    Runnable nextRun = () -> scrubNextRun(run.fileId());
    Runnable nextChunk = () -> scrubChunk(run, blockIndex + blockCount);
    context
        .loop()
        .observe(
            store.verify(run, blockIndex, blockCount),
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
