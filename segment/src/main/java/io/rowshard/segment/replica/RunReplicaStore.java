package io.rowshard.segment.replica;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static io.rowshard.segment.format.RunFormat.CONTENT_BYTES;
import static io.rowshard.segment.format.RunFormat.MAX_READ_BYTES;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ReadRunRequest;
import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.context.IoScheduler.IoClass;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.AlignedBufferPool;
import io.rowshard.segment.format.GroupPayload;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.ReplicaName.Kind;
import io.rowshard.segment.format.RunFormat;
import io.rowshard.segment.peer.WriteRunRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The run replicas on the local disk, of any server's ranges. */
public final class RunReplicaStore implements Scrubber.Store {
  private static final Logger LOG = LoggerFactory.getLogger(RunReplicaStore.class);

  /** Only flushes may use the second half, so that a backlog of merges refuses none. */
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  private final SegmentContext context;
  private final LocalDisk disk;
  private final Long2ObjectMap<ReplicaName> runs = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<RunUpload> uploads = new Long2ObjectOpenHashMap<>();
  private final CorruptRuns corruptRuns;
  private final RunFilePool filePool;
  private final RecycledFileRecovery recovery;

  private RetiredFiles retiredFiles = RetiredFiles.getDefaultInstance();
  private List<ReplicaName> changingNames = List.of();
  private long queuedBytes;

  public RunReplicaStore(
      SegmentContext context,
      LocalDisk disk,
      DamagedReplicas damage,
      FeatureGate features,
      List<ReplicaName> existingFiles) {
    this.context = context;
    this.disk = disk;
    corruptRuns = new CorruptRuns(context.loop(), disk, damage, this);
    filePool = new RunFilePool(context, disk, features);
    recovery =
        new RecycledFileRecovery(
            context,
            disk,
            run -> {
              runs.put(run.fileId(), run);
              damage.invalidateReports();
            });
    for (ReplicaName name : existingFiles) {
      if (name.kind() == Kind.RUN) {
        runs.put(name.fileId(), name);
      } else if (name.kind() == Kind.PARTIAL) {
        // No later process can complete this upload.
        disk.deleteFile(name);
      } else if (name.kind() == Kind.RECYCLED) {
        recovery.recoverFile(name);
      }
    }
    restoreMarkers(existingFiles);
  }

  /** A marked replica counts as corrupt until this process has verified all its blocks. */
  private void restoreMarkers(List<ReplicaName> existingFiles) {
    for (ReplicaName marker : existingFiles) {
      if (marker.kind() != Kind.CORRUPT) {
        continue;
      }
      ReplicaName name = marker.withKind(Kind.RUN);
      if (name.equals(runs.get(name.fileId()))) {
        corruptRuns.addRun(name, new IOException("an earlier process has created " + marker));
      } else {
        disk.deleteFile(marker);
      }
    }
    verifyCorruptRuns();
  }

  void clearCorruptionConfirmations() {
    corruptRuns.clearConfirmations();
  }

  /** See {@link CorruptRuns#startPass}. */
  void verifyCorruptRuns() {
    corruptRuns.startPass();
  }

  public LongCollection getFileIds() {
    LongCollection fileIds = new LongArrayList(runs.keySet());
    fileIds.addAll(uploads.keySet());
    return fileIds;
  }

  @Override
  public List<ReplicaName> listNames() {
    return List.copyOf(runs.values());
  }

  @Override
  public long getFileBytes(ReplicaName name) {
    return name.tag() * BLOCK_BYTES;
  }

  int getRunCount() {
    return runs.size();
  }

  boolean hasRun(long fileId) {
    return runs.containsKey(fileId);
  }

  public CompletableFuture<Empty> write(WriteRunRequest request) throws IOException {
    long fileId = request.fileId();
    int byteCount = request.blocks().readableBytes();
    RunUpload upload = admitWrite(request);
    queuedBytes += byteCount;
    context.metrics().runBytes.increment(byteCount);
    return upload
        .write(request)
        .whenComplete((written, failure) -> queuedBytes -= byteCount)
        .thenApply(
            written -> {
              if (request.last() && uploads.remove(fileId, upload)) {
                runs.put(fileId, upload.getFinalName());
                filePool.finishUpload(fileId, upload.getFileBlockCount());
              }
              return Empty.getDefaultInstance();
            });
  }

  public CompletableFuture<ByteBuf> read(ReadRunRequest request) throws IOException {
    ReplicaName name = runs.get(request.getFileId());
    if (name == null) {
      throw new RpcException(
          Code.NOT_FOUND, "run " + ReplicaName.formatId(request.getFileId()) + " is missing");
    }
    long offset = request.getOffset();
    int length = request.getLength();
    if (offset < 0
        || length <= 0
        || length > MAX_READ_BYTES
        || offset > name.tag() * CONTENT_BYTES - length) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "%s cannot be read at offset=%d with length=%d".formatted(name, offset, length));
    }
    Callable<ByteBuf> task = () -> readContent(name, offset, length);
    return recordCorruption(
        name,
        request.getForeground()
            ? context.scheduler().submitRead(length, task)
            : context
                .scheduler()
                .submit(request.getRepair() ? IoClass.REPAIR : IoClass.MERGE, length, task));
  }

  @Override
  public CompletableFuture<Long> verifyPart(ReplicaName name, long offset) {
    long byteCount = Math.min(getFileBytes(name) - offset, context.config().runChunkBytes());
    if (byteCount == 0 || !hasRun(name.fileId())) {
      return CompletableFuture.completedFuture(0L);
    }
    return context
        .scheduler()
        .submit(
            IoClass.MAINTENANCE,
            byteCount,
            () -> {
              disk.buffers.release(
                  readBlocks(name, offset / BLOCK_BYTES, (int) (byteCount / BLOCK_BYTES)));
              return byteCount;
            });
  }

  @Override
  public void markCorrupt(ReplicaName name, Throwable cause) {
    if (hasRun(name.fileId())) {
      corruptRuns.markRun(name, cause);
      filePool.excludeRun(name.fileId()); // The device may be unable to store these blocks.
    }
  }

  public void delete(long fileId) {
    ReplicaName name = runs.remove(fileId);
    if (name != null) {
      filePool.releaseFile(name);
      corruptRuns.removeRun(name);
    }
    RunUpload upload = uploads.remove(fileId);
    if (upload != null) {
      filePool.excludeRun(fileId);
      context
          .loop()
          .observe(
              upload.abort(),
              deleted -> {},
              failure ->
                  LOG.warn("Cannot close {}: {}", upload.getFinalName(), failure.toString()));
    }
  }

  public long getRecycledBytes() {
    return filePool.getIdleBytes();
  }

  /** See {@link RunFilePool#stopRecycling}. */
  public void stopRecycling() {
    filePool.stopRecycling();
    changingNames =
        Stream.concat(filePool.listPendingNames().stream(), recovery.listPendingNames().stream())
            .toList();
  }

  /**
   * Returns the files whose renames were pending at the last {@link #stopRecycling}. A garbage scan
   * and a listing of the directory that follow that call can miss them.
   */
  List<ReplicaName> getChangingNames() {
    return changingNames;
  }

  /** Keeps a delayed request, or a former owner, from writing purged data to this disk again. */
  public void refuseWrites(RetiredFiles retiredFiles) {
    // The request of an earlier sweep may arrive last.
    this.retiredFiles = FileIds.mergeRetiredFiles(this.retiredFiles, retiredFiles);
  }

  /** Returns the upload that the request starts or continues. */
  private RunUpload admitWrite(WriteRunRequest request) throws RpcException {
    long fileId = request.fileId();
    int byteCount = request.blocks().readableBytes();
    if (FileIds.isRetired(fileId, retiredFiles)) {
      throw new RpcException(
          Code.NOT_FOUND, "a purge has retired run " + ReplicaName.formatId(fileId));
    }
    RunUpload upload = uploads.get(fileId);
    if (byteCount % BLOCK_BYTES != 0
        || byteCount > AlignedBufferPool.MAX_BUFFER_BYTES
        || runs.containsKey(fileId)
        || (upload == null
            ? request.firstBlockIndex() != 0
            : !upload.acceptsBlock(request.firstBlockIndex()))) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "run %s does not continue with firstBlockIndex=%d and byteCount=%d"
              .formatted(ReplicaName.formatId(fileId), request.firstBlockIndex(), byteCount));
    }
    if (queuedBytes > (request.writeClass().isFlush() ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / 2)) {
      throw new RpcException(
          Code.UNAVAILABLE, "runs wait for the disk with queuedBytes=" + queuedBytes);
    }
    long writtenBytes = request.firstBlockIndex() * BLOCK_BYTES;
    if (!disk.tryAllocateRunBytes(request.writeClass(), writtenBytes, byteCount)) {
      throw new RpcException(
          Code.DISK_FULL, "the disk is full: freeBytes=" + disk.getStatus().freeBytes());
    }
    if (upload == null) {
      ReplicaName recycledName = filePool.startUpload(fileId, byteCount / BLOCK_BYTES);
      upload = new RunUpload(context.scheduler(), disk, fileId, recycledName);
      uploads.put(fileId, upload);
    }
    return upload;
  }

  private <T> CompletableFuture<T> recordCorruption(ReplicaName name, CompletableFuture<T> read) {
    return read.whenComplete(
        (value, failure) -> {
          if (failure instanceof RpcException rpcFailure && rpcFailure.getCode() == Code.CORRUPT) {
            markCorrupt(name, failure);
          }
        });
  }

  /** Returns the content and its checksum. Blocks. */
  private ByteBuf readContent(ReplicaName name, long offset, int length) throws IOException {
    long firstBlockIndex = offset / CONTENT_BYTES;
    int blockCount = (int) (RunFormat.getBlockCount(offset + length) - firstBlockIndex);
    ByteBuffer blocks = readBlocks(name, firstBlockIndex, blockCount);
    ByteBuf content = context.allocator().ioBuffer(length + Integer.BYTES);
    int skippedBytes = (int) (offset % CONTENT_BYTES);
    for (int blockOffset = 0; content.writerIndex() < length; blockOffset += BLOCK_BYTES) {
      int partBytes = Math.min(CONTENT_BYTES - skippedBytes, length - content.writerIndex());
      int start = blockOffset + skippedBytes;
      content.writeBytes(blocks.limit(start + partBytes).position(start));
      skippedBytes = 0;
    }
    disk.buffers.release(blocks);
    return content.writeInt(GroupPayload.computeChecksum(content));
  }

  /** Unlike a failure to open it, such as EMFILE, a failed read is a defect of the file. Blocks. */
  private static int readFile(ReplicaName name, Disk.File file, long offset, ByteBuffer target)
      throws RpcException {
    try {
      return file.read(offset, target);
    } catch (IOException e) {
      throw new RpcException(
          Code.CORRUPT,
          "%s cannot be read at offset=%d: %s".formatted(name, offset, e.getMessage()),
          e);
    }
  }

  /** Returns verified blocks in a pooled buffer. Blocks. */
  private ByteBuffer readBlocks(ReplicaName name, long firstBlockIndex, int blockCount)
      throws IOException {
    int byteCount = blockCount * BLOCK_BYTES;
    ByteBuffer blocks = disk.buffers.acquire(byteCount).limit(byteCount);
    try (Disk.File file = disk.files.open(name.toString(), Disk.Mode.DIRECT)) {
      if (readFile(name, file, firstBlockIndex * BLOCK_BYTES, blocks) < byteCount) {
        throw new RpcException(Code.CORRUPT, name + " is truncated");
      }
      long invalidIndex = new RunFormat(name.fileId()).findInvalidBlock(blocks, firstBlockIndex);
      if (invalidIndex >= 0) {
        throw new RpcException(
            Code.CORRUPT, name + " has a wrong checksum in block " + invalidIndex);
      }
      return blocks;
    } catch (IOException e) {
      disk.buffers.release(blocks);
      throw e instanceof NoSuchFileException
          ? new RpcException(Code.CORRUPT, name + " has disappeared", e)
          : e;
    }
  }
}
