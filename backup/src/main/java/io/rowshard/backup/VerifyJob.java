package io.rowshard.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.EventLoop.Pool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads every part of a backup, without a cluster. Confined to the event loop. */
public final class VerifyJob {
  private static final int READER_COUNT = 8;

  private final EventLoop loop;
  private final BackupRepository repository;
  private final BackupManifest manifest;
  private final Duration timeout;
  private final ProgressListener listener;
  private final Consumer<String> damageListener;
  private final Queue<RunParts> unreadRuns;
  private final long totalBytes;
  private final CompletableFuture<BackupSummary> result = new CompletableFuture<>();
  private long completedBytes;
  private long lastProgressNanos;
  private int damagedFileCount;

  /**
   * {@code damageListener} receives a message for each missing or damaged file. The job fails once
   * no read has ended for {@code timeout}.
   */
  public VerifyJob(
      EventLoop loop,
      BackupRepository repository,
      BackupManifest manifest,
      Duration timeout,
      ProgressListener listener,
      Consumer<String> damageListener) {
    this.loop = loop;
    this.repository = repository;
    this.manifest = manifest;
    this.timeout = timeout;
    this.listener = listener;
    this.damageListener = damageListener;
    unreadRuns = new ArrayDeque<>(RunParts.listRuns(manifest, manifest.getRangesList()));
    totalBytes = RunParts.sumLengths(unreadRuns);
  }

  /** Starts the job, which fails at its end if any file is missing or damaged. */
  public CompletableFuture<BackupSummary> start() {
    lastProgressNanos = loop.getMonotonicNanos();
    checkTimeout();
    for (int index = 0; index < READER_COUNT; index++) {
      verifyNextRun();
    }
    return result;
  }

  /** A hung location blocks the readers' threads forever. */
  private void checkTimeout() {
    long remainingNanos =
        NANOSECONDS.convert(timeout) - (loop.getMonotonicNanos() - lastProgressNanos);
    if (remainingNanos <= 0) {
      result.completeExceptionally(TransferJob.createLocationTimeout(timeout));
    } else if (!result.isDone()) {
      loop.schedule(remainingNanos, this::checkTimeout);
    }
  }

  private void verifyNextRun() {
    if (!unreadRuns.isEmpty()) {
      verifyParts(unreadRuns.remove(), 0);
    } else if (completedBytes == totalBytes && damagedFileCount == 0) {
      result.complete(BackupSummary.summarizeManifest(manifest, 0));
    } else if (completedBytes == totalBytes) {
      result.completeExceptionally(
          new RpcException(
              Code.CORRUPT, "the backup is damaged: damaged_file_count=" + damagedFileCount));
    }
  }

  private void verifyParts(RunParts run, int partIndex) {
    if (partIndex == run.getPartCount()) {
      verifyNextRun();
      return;
    }
    Runnable onRead =
        () -> {
          completedBytes += run.getLength(partIndex);
          lastProgressNanos = loop.getMonotonicNanos();
          listener.onProgress(completedBytes, totalBytes);
          verifyParts(run, partIndex + 1);
        };
    loop.observe(
        loop.submit(Pool.BACKUP, () -> repository.readPart(run, partIndex)),
        content -> onRead.run(),
        failure -> {
          if (RpcException.getCode(failure) == Code.CORRUPT) {
            damagedFileCount++;
            damageListener.accept(String.valueOf(failure.getMessage()));
            onRead.run();
          } else {
            result.completeExceptionally(failure);
          }
        });
  }
}
