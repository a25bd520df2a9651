package io.rowshard.backup;

import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads every part of a backup, without a cluster. Confined to the event loop. */
public final class VerifyJob {
  private static final int READER_COUNT = 8;

  private final EventLoop loop;
  private final LocationAccess access;
  private final BackupManifest manifest;
  private final ProgressListener listener;
  private final Consumer<String> damageListener;
  private final Queue<RunParts> unreadRuns;
  private final long totalBytes;
  private final CompletableFuture<BackupSummary> result = new CompletableFuture<>();
  private long completedBytes;
  private int damagedFileCount;

  /** {@code damageListener} receives a message for each missing or damaged file. */
  public VerifyJob(
      EventLoop loop,
      LocationAccess access,
      BackupManifest manifest,
      ProgressListener listener,
      Consumer<String> damageListener) {
    this.loop = loop;
    this.access = access;
    this.manifest = manifest;
    this.listener = listener;
    this.damageListener = damageListener;
    unreadRuns = new ArrayDeque<>(RunParts.listRuns(manifest, manifest.getRangesList()));
    totalBytes = RunParts.sumLengths(unreadRuns);
  }

  /** Starts the job, which fails at its end if any file is missing or damaged. */
  public CompletableFuture<BackupSummary> start() {
    for (int index = 0; index < READER_COUNT; index++) {
      verifyNextRun();
    }
    return result;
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
          listener.onProgress(completedBytes, totalBytes);
          verifyParts(run, partIndex + 1);
        };
    loop.observe(
        access.readPart(run, partIndex, /* maxAttemptCount= */ Integer.MAX_VALUE),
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
