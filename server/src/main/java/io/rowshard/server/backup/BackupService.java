package io.rowshard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.RunParts;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.DownloadRunsResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.UploadPartRequest;
import io.rowshard.protocol.rpc.AuditLog;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.HeldRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Copies runs between the cluster and a backup, as an administrator's job directs. The holders' I/O
 * schedulers pace the reads and writes like those of merges.
 */
public final class BackupService {
  /** Small enough for a holder's scheduler to interleave with other work. */
  private static final int READ_BYTES = 512 << 10;

  private static final long POLL_WAIT_NANOS = SECONDS.toNanos(1);

  /** Covers the time in which a job lists its snapshot and its location for another pass. */
  private static final long UPLOAD_GAP_NANOS = SECONDS.toNanos(30);

  private final EventLoop loop;
  private final RunFiles files;
  private final Admission admission;
  private final Map<Long, RunDownload> downloadsByToken = new LinkedHashMap<>();
  private final TransferLimiter limiter;
  private long uploadingUntilNanos = Long.MIN_VALUE;

  public BackupService(
      EventLoop loop, RunFiles files, Admission admission, TransferLimiter limiter) {
    this.admission = admission;
    this.loop = loop;
    this.files = files;
    this.limiter = limiter;
  }

  /** Returns whether a backup has recently asked for a part. */
  public boolean isUploading() {
    return loop.getMonotonicNanos() < uploadingUntilNanos;
  }

  public void handleUpload(UploadPartRequest request, Responder<Empty> responder) {
    RunParts run = new RunParts(request.getClusterId(), request.getPartBytes(), request.getFile());
    int partIndex = request.getPartIndex();
    if (partIndex == 0) {
      AuditLog.recordCall(Methods.UPLOAD_PART, request, responder.getCaller());
    }
    TransferLimiter.Transfer transfer;
    try {
      validatePart(run, partIndex);
      transfer =
          limiter.beginTransfer(
              loop, request.getLocation(), request.getTimeoutMillis(), run.partBytes());
    } catch (RpcException e) {
      responder.fail(e);
      return;
    }
    uploadingUntilNanos = loop.getMonotonicNanos() + UPLOAD_GAP_NANOS;
    byte[] part = new byte[run.getLength(partIndex) + BackupRepository.TRAILER_BYTES];
    CompletableFuture<Empty> upload =
        readContent(run, partIndex, part)
            .thenCompose(unused -> transfer.access.writePart(run, partIndex, part))
            .thenApply(unused -> Empty.getDefaultInstance());
    endTransferAfter(upload, transfer);
    loop.observe(upload, responder::respond, responder::fail);
  }

  private static void validatePart(RunParts run, int partIndex) throws RpcException {
    RunParts.validateLayout(run.clusterId(), run.partBytes());
    FileInfo file = run.file();
    boolean hasHolders =
        Replicas.isCoded(file) ? Replicas.hasAllShards(file) : file.getServerIdsCount() > 0;
    if (!hasHolders || partIndex < 0 || run.getOffset(partIndex) >= file.getLength()) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "file %d lacks holders or has no part_index=%d".formatted(file.getFileId(), partIndex));
    }
  }

  private CompletableFuture<Void> readContent(RunParts run, int partIndex, byte[] target) {
    int length = run.getLength(partIndex);
    CompletableFuture<Void> reads = completedFuture(null);
    for (int start = 0; start < length; start += READ_BYTES) {
      int offset = start;
      reads =
          reads
              .thenCompose(
                  unused ->
                      files.read(
                          run.file(),
                          run.getOffset(partIndex) + offset,
                          Math.min(READ_BYTES, length - offset),
                          RunFiles.Priority.BACKGROUND))
              .thenAccept(
                  content -> content.readBytes(target, offset, content.readableBytes()).release());
    }
    return reads;
  }

  public void handleDownload(
      DownloadRunsRequest request, Responder<DownloadRunsResponse> responder) {
    if (!downloadsByToken.containsKey(request.getToken())) {
      AuditLog.recordCall(Methods.DOWNLOAD_RUNS, request, responder.getCaller());
    }
    RunDownload download;
    try {
      download = getOrStartDownload(request);
    } catch (RpcException e) {
      responder.fail(e);
      return;
    }
    download.renewLease(() -> downloadsByToken.remove(request.getToken()));
    CompletableFuture<List<FileInfo>> poll = download.getResult().copy();
    HeldRequest hold =
        HeldRequest.tryHold(
            loop,
            admission.getAccount(responder.getPeer()),
            /* contentBytes= */ 0,
            POLL_WAIT_NANOS,
            () -> poll.complete(List.of()));
    if (hold == null) {
      admission.refuseAsOverloaded(responder, "too many requests wait");
      return;
    }
    loop.observe(
        poll.whenComplete((newFiles, failure) -> hold.release()),
        newFiles ->
            responder.respond(
                DownloadRunsResponse.newBuilder()
                    .setCopiedBytes(download.getCopiedBytes())
                    .addAllFiles(newFiles)
                    .build()),
        responder::fail);
  }

  private RunDownload getOrStartDownload(DownloadRunsRequest request) throws RpcException {
    RunDownload download = downloadsByToken.get(request.getToken());
    if (download == null) {
      RunParts.validateLayout(request.getClusterId(), request.getPartBytes());
      if (request.getFilesList().stream().anyMatch(file -> file.getLength() <= 0)) {
        throw new RpcException(Code.INVALID_ARGUMENT, "a run must have a positive length");
      }
      long heapBytes = RunDownload.computeHeapBytes(request.getPartBytes());
      TransferLimiter.Transfer transfer =
          limiter.beginTransfer(loop, request.getLocation(), request.getTimeoutMillis(), heapBytes);
      download = new RunDownload(loop, files, transfer.access, request);
      downloadsByToken.put(request.getToken(), download);
      endTransferAfter(download.getResult(), transfer);
      download.start();
    }
    return download;
  }

  private void endTransferAfter(CompletableFuture<?> result, TransferLimiter.Transfer transfer) {
    loop.observe(result, unused -> transfer.end(), failure -> transfer.end());
  }

  public void close() {
    downloadsByToken.values().forEach(RunDownload::close);
  }
}
