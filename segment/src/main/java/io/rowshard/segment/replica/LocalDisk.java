package io.rowshard.segment.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.runtime.ExponentialBackoff;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.segment.SegmentService.DiskStatus;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.AlignedBufferPool;
import io.rowshard.segment.format.ReplicaName;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local disk, its I/O buffers and its free space. A disk is full once only the reserve is free,
 * and then leaves placement. The reserve lets a full cluster still flush, remove garbage and
 * recover ranges. Each of these has a part that the previous ones cannot use up. No run may use the
 * last eighth, so that logs keep committing.
 */
public final class LocalDisk {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDisk.class);
  private static final long POLL_NANOS = SECONDS.toNanos(1);
  static final ExponentialBackoff RETRY_BACKOFF =
      new ExponentialBackoff(POLL_NANOS, SECONDS.toNanos(60));

  /** A blocking operation without a result. */
  interface Task {
    void run() throws IOException;
  }

  final Disk files;
  final AlignedBufferPool buffers;

  private final SegmentContext context;
  private long totalBytes;
  private long freeBytes;
  private boolean full;
  private boolean hasLastLogWriteFailed;

  public LocalDisk(SegmentContext context, Disk files) throws IOException {
    this.context = context;
    this.files = files;
    this.buffers = new AlignedBufferPool(files);
    onSpaceMeasured(files.getSpace());
  }

  public DiskStatus getStatus() {
    return new DiskStatus(totalBytes, freeBytes, full);
  }

  /** Returns whether the last write of a log replica has failed, or an operation is overdue. */
  public boolean isFaulty() {
    return hasLastLogWriteFailed
        || context.scheduler().getOldestOperationNanos() >= context.config().rpcTimeoutNanos();
  }

  void recordLogWrite(boolean hasFailed) {
    hasLastLogWriteFailed = hasFailed;
  }

  boolean isFull() {
    return full;
  }

  /** Returns whether {@code byteCount} optional bytes leave the disk clearly above its reserve. */
  boolean hasSurplusBytes(int byteCount) {
    return freeBytes - byteCount >= getRecoveryThresholdBytes();
  }

  /** Returns the space that deleted runs may keep. It is 0 well before the disk is full. */
  long getCacheBytes() {
    return freeBytes < 2 * getReserveBytes() ? 0 : getReserveBytes() / 8;
  }

  /**
   * Accounts for the next bytes of a run, or returns false. A merge gets none of the reserve, or
   * each attempt of one that does not fit would make the disk full until its output is deleted. It
   * also leaves a margin for concurrent writes, which grows with the replica's {@code writtenBytes}
   * so that a small merge still fits.
   */
  boolean tryAllocateRunBytes(WriteClass writeClass, long writtenBytes, int byteCount) {
    long minFreeBytes =
        switch (writeClass) {
          case MERGE, CODED ->
              Math.min(getReserveBytes() + writtenBytes, getRecoveryThresholdBytes());
          case FLUSH, REPAIR -> getReserveBytes() / 2;
          case RECLAMATION -> getReserveBytes() / 4;
          case RECOVERY -> getReserveBytes() / 8;
        };
    if (freeBytes - byteCount < minFreeBytes) {
      return false;
    }
    allocateBytes(byteCount);
    return true;
  }

  /** Accounts for a write, so that the disk becomes full without waiting for a measurement. */
  void allocateBytes(int byteCount) {
    setFreeBytes(Math.max(0, freeBytes - byteCount));
  }

  /** Runs {@code task} at once, as an operation that the holder's callers wait for. */
  CompletableFuture<Void> submit(Pool pool, Task task) {
    return context
        .scheduler()
        .submitForeground(
            pool,
            () -> {
              task.run();
              return null;
            });
  }

  /** Deletes a file in the background. Nothing else remembers the file, so a failure is retried. */
  void deleteFile(ReplicaName name) {
    deleteFile(name, 0);
  }

  private void deleteFile(ReplicaName name, int retryCount) {
    context
        .loop()
        .observe(
            context
                .loop()
                .submit(
                    Pool.DELETE,
                    () -> {
                      files.delete(name.toString());
                      return name;
                    }),
            deleted -> {},
            failure -> {
              LOG.warn("Cannot delete {}: {}", name, failure.toString());
              context
                  .loop()
                  .schedule(
                      RETRY_BACKOFF.getDelayNanos(retryCount),
                      () -> deleteFile(name, retryCount + 1));
            });
  }

  /**
   * Creates an empty file durably. Retries failures while {@code isNeeded}, and then deletes it.
   */
  void createMarker(ReplicaName name, BooleanSupplier isNeeded) {
    createMarker(name, isNeeded, 0);
  }

  private void createMarker(ReplicaName name, BooleanSupplier isNeeded, int retryCount) {
    if (!isNeeded.getAsBoolean()) {
      deleteFile(name);
      return;
    }
    context
        .loop()
        .observe(
            context
                .loop()
                .submit(
                    Pool.DELETE,
                    () -> {
                      files.delete(name.toString()); // A failed attempt may have created it.
                      try (Disk.File file = files.create(name.toString(), Disk.Mode.BUFFERED)) {
                        file.sync();
                      }
                      files.syncDirectory();
                      return name;
                    }),
            created -> {
              if (!isNeeded.getAsBoolean()) {
                deleteFile(name);
              }
            },
            failure -> {
              LOG.warn("Cannot create {}: {}", name, failure.toString());
              context
                  .loop()
                  .schedule(
                      RETRY_BACKOFF.getDelayNanos(retryCount),
                      () -> createMarker(name, isNeeded, retryCount + 1));
            });
  }

  private void measureSpace() {
    context
        .loop()
        .observe(
            context.loop().submit(Pool.DISK_READ, files::getSpace),
            this::onSpaceMeasured,
            failure -> {
              LOG.warn("Cannot measure the free disk space: {}", failure.toString());
              context.loop().schedule(POLL_NANOS, this::measureSpace);
            });
  }

  private void onSpaceMeasured(Disk.Space space) {
    totalBytes = space.totalBytes();
    setFreeBytes(space.freeBytes());
    context.loop().schedule(POLL_NANOS, this::measureSpace);
  }

  private void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
    // The hysteresis keeps the state, which the whole cluster learns, from flapping.
    long thresholdBytes = full ? getRecoveryThresholdBytes() : getReserveBytes();
    if (full != (freeBytes < thresholdBytes)) {
      full = !full;
      LOG.warn(
          "The disk is {}: freeBytes={} reserveBytes={}",
          full ? "full" : "no longer full",
          freeBytes,
          getReserveBytes());
    }
  }

  /** Returns the free bytes at which a full disk is no longer full. */
  private long getRecoveryThresholdBytes() {
    return getReserveBytes() + getReserveBytes() / 4;
  }

  private long getReserveBytes() {
    return Math.min(context.config().reserveBytes(), totalBytes / 10);
  }
}
