package io.rowshard.segment.writer;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.context.SegmentContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records the reads that fail although enough replicas or shards seem intact and are on live
 * servers. It repeats the last one until it succeeds, also after its range has left, so that the
 * end of a local error is known without the risk of another range.
 */
final class ReadFailures {
  private record Read(FileInfo file, long offset) {}

  private final SegmentContext context;
  private final RunReader reader;
  private final ReplicaHealthMonitor healthMonitor;
  private final Set<Long> unreportedFileIds = new HashSet<>();
  private @Nullable Read failedRead;
  private boolean closed;

  ReadFailures(SegmentContext context, RunReader reader, ReplicaHealthMonitor healthMonitor) {
    this.context = context;
    this.reader = reader;
    this.healthMonitor = healthMonitor;
  }

  void recordFailure(FileInfo file, long offset) {
    if (healthMonitor.getRedundancy(file) < 0) {
      return;
    }
    unreportedFileIds.add(file.getFileId());
    if (failedRead == null) {
      scheduleRetry();
    }
    failedRead = new Read(file, offset);
  }

  Set<Long> takeFileIds() {
    Set<Long> fileIds = Set.copyOf(unreportedFileIds);
    unreportedFileIds.clear();
    return fileIds;
  }

  boolean isFailing() {
    return failedRead != null;
  }

  void close() {
    closed = true;
  }

  private void scheduleRetry() {
    context.loop().schedule(context.config().rpcTimeoutNanos(), this::retryRead);
  }

  private void retryRead() {
    Read read = failedRead;
    if (closed || read == null || healthMonitor.getRedundancy(read.file()) < 0) {
      failedRead = null;
      return;
    }
    context
        .loop()
        .observe(
            reader
                .read(read.file(), read.offset(), 1, Priority.BACKGROUND)
                .thenApply(ByteBuf::release),
            released -> failedRead = null,
            failure -> scheduleRetry());
  }
}
