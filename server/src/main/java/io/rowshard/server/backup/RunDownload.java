package io.rowshard.server.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.netty.buffer.Unpooled;
import io.rowshard.backup.LocationAccess;
import io.rowshard.backup.RunParts;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.WriteClass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Copies runs from a backup to new files, one after another. Their writers stay open while the
 * caller renews a lease, which keeps the files from garbage collection until it has imported them.
 * The lease is not needed for safety: the coordinator refuses a file that has become garbage.
 */
final class RunDownload {
  private static final long LEASE_NANOS = SECONDS.toNanos(20);

  /** A failure discards all runs of the download, but lets the job try another server. */
  private static final int MAX_READ_ATTEMPT_COUNT = 8;

  private final EventLoop loop;
  private final RunFiles files;
  private final LocationAccess access;
  private final DownloadRunsRequest request;
  private final List<RunFiles.Writer> writers = new ArrayList<>();
  private final List<FileInfo> newFiles = new ArrayList<>();
  private final CompletableFuture<List<FileInfo>> result = new CompletableFuture<>();
  private EventLoop.Timer leaseTimer = () -> {};
  private long copiedBytes;

  RunDownload(EventLoop loop, RunFiles files, LocationAccess access, DownloadRunsRequest request) {
    this.loop = loop;
    this.files = files;
    this.access = access;
    this.request = request;
  }

  /** Returns the memory of a download, which reads the next part while it writes one. */
  static long computeHeapBytes(int partBytes) {
    return 2L * partBytes;
  }

  void start() {
    copyNextRun();
  }

  CompletableFuture<List<FileInfo>> getResult() {
    return result;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  void renewLease(Runnable onExpiry) {
    leaseTimer.cancel();
    leaseTimer =
        loop.schedule(
            LEASE_NANOS,
            () -> {
              close();
              onExpiry.run();
            });
  }

  /**
   * No manifest lists the finished files yet, so nothing repairs them. If one has lost a replica,
   * the job copies them again. Each call also starts the checks that are due.
   */
  private boolean abortIfDamaged() {
    boolean isDamaged = newFiles.stream().anyMatch(files::isDamaged);
    if (isDamaged) {
      abort(new RpcException(Code.UNAVAILABLE, "a downloaded run has lost a replica"));
    }
    return isDamaged;
  }

  private void copyNextRun() {
    if (newFiles.size() == request.getFilesCount()) {
      result.complete(newFiles);
      return;
    }
    RunParts run =
        new RunParts(
            request.getClusterId(), request.getPartBytes(), request.getFiles(newFiles.size()));
    RunFiles.Writer writer =
        files.createWriter(Replicas.isCoded(run.file()) ? WriteClass.CODED : WriteClass.MERGE);
    writers.add(writer);
    observeStep(
        access.readPart(run, 0, MAX_READ_ATTEMPT_COUNT),
        content -> writePart(run, writer, 0, content));
  }

  private void writePart(RunParts run, RunFiles.Writer writer, int partIndex, ByteBuffer content) {
    copiedBytes += content.remaining();
    if (partIndex + 1 == run.getPartCount()) {
      observeWrite(
          writer.finish(Unpooled.wrappedBuffer(content)),
          file -> {
            newFiles.add(file);
            copyNextRun();
          });
    } else {
      CompletableFuture<ByteBuffer> nextPart =
          access.readPart(run, partIndex + 1, MAX_READ_ATTEMPT_COUNT);
      observeWrite(
          writer.append(Unpooled.wrappedBuffer(content)),
          unused -> observeStep(nextPart, next -> writePart(run, writer, partIndex + 1, next)));
    }
  }

  /** Any failure of a holder is transient, because the next writer avoids that holder. */
  private <T> void observeWrite(CompletableFuture<T> write, Consumer<T> next) {
    observeStep(
        write.exceptionallyCompose(
            failure ->
                failedFuture(
                    new RpcException(
                        Code.UNAVAILABLE,
                        String.valueOf(Throwables.getRootCause(failure).getMessage())))),
        next);
  }

  private <T> void observeStep(CompletableFuture<T> step, Consumer<T> next) {
    loop.observe(
        step,
        value -> {
          if (!result.isDone() && !abortIfDamaged()) {
            next.accept(value);
          }
        },
        this::abort);
  }

  void close() {
    abort(new RpcException(Code.UNAVAILABLE, "the download has lost its lease or its log"));
  }

  private void abort(IOException cause) {
    result.completeExceptionally(cause);
    writers.forEach(RunFiles.Writer::close);
    writers.clear();
  }
}
